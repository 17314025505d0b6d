// Prints what node-postgres sees of the server at the URL in the first argument.
const { Client } = require("pg");
const Cursor = require("pg-cursor");

async function main() {
  const client = new Client({ connectionString: process.argv[2], statement_timeout: 60000 });
  await client.connect();
  await client.query("CREATE TABLE node_items (id serial PRIMARY KEY, name text UNIQUE, price numeric(8,2), tags text[], data jsonb, at timestamptz)");
  for (let i = 1; i <= 5; i++) {
    await client.query({
      name: "insert",
      text: "INSERT INTO node_items (name, price, tags, data, at) VALUES ($1, $2, $3, $4, $5)",
      values: [`item ${i}`, i * 1.5, ["a", "b c"], { rank: i }, new Date(Date.UTC(2027, 0, i))],
    });
  }
  console.log((await client.query("SELECT * FROM node_items WHERE id = ANY($1) ORDER BY id", [[1, 3]])).rows);
  console.log((await client.query("SHOW statement_timeout; SELECT count(*) FROM node_items")).map((result) => result.rows));
  await client.query("INSERT INTO node_items (name) VALUES ($1)", ["item 1"]).catch((error) => {
    console.log(error.code, error.constraint, error.detail);
  });

  const cursor = client.query(new Cursor("SELECT id FROM node_items WHERE id > $1 ORDER BY id", [0]));
  console.log(await cursor.read(2), await cursor.read(2));
  await cursor.close();
  console.log((await client.query("DELETE FROM node_items")).rowCount);
  await client.end();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
