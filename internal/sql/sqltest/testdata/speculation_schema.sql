-- The tables of generateSpeculativeQuery. The test inserts the rows of payments.
CREATE TABLE payments (id int, payer bigint, code varchar(12), tag char(3), amount numeric, status text, created_at timestamptz, metadata jsonb, PRIMARY KEY (id));
CREATE TABLE lines (id int, reference text, number bigint, tag char(4), amount numeric(8,2), kind text, PRIMARY KEY (id));
CREATE TABLE accounts (id bigint, name text, country text, PRIMARY KEY (id));
CREATE TABLE postings (payment int, side int, amount int, PRIMARY KEY (payment, side));
CREATE VIEW referenced AS SELECT *, metadata->>'reference' AS reference FROM payments;
CREATE INDEX ON payments ((metadata->>'reference'));
CREATE INDEX ON payments (lower(code)) WHERE status = 'open';
CREATE INDEX ON payments (status, ((metadata->>'number')::int));
CREATE INDEX ON payments ((amount * 2), payer);
CREATE INDEX ON payments (payer, created_at);
CREATE INDEX ON payments (created_at);
CREATE INDEX ON payments (tag);
CREATE UNIQUE INDEX ON payments ((id + 1000), id);
INSERT INTO lines
SELECT i, (ARRAY['R' || i % 5, 'r' || i, NULL, 'C' || i, (i * 3)::text, 'R7'])[i % 6 + 1], nullif(i * 7 % 40, 14), (ARRAY['t1', 't2 ', NULL, 't17'])[i % 4 + 1],
       nullif(i % 9, 4) / 2.0, CASE WHEN i % 6 = 4 THEN 'number' WHEN i % 5 > 0 THEN 'text' END
FROM generate_series(1, 18) AS i;
INSERT INTO accounts SELECT i, 'name' || i % 50, nullif('c' || i % 7, 'c0') FROM generate_series(1, 120) AS i WHERE i % 11 > 0;
INSERT INTO postings SELECT i / 3, i % 3, i % 10 FROM generate_series(1, 900) AS i WHERE i % 7 > 1;
