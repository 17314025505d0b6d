import java.math.BigDecimal;
import java.net.URI;
import java.sql.*;
import java.time.OffsetDateTime;

/** Prints what the JDBC driver sees of the server at the URL in the first argument. */
public class JdbcClient {
    public static void main(String[] arguments) throws SQLException {
        URI url = URI.create(arguments[0]);
        try (Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath(), url.getUserInfo(), "")) {
            runStatements(connection);
            readMetadata(connection.getMetaData());
        }
    }

    static void runStatements(Connection connection) throws SQLException {
        Statement statement = connection.createStatement();
        statement.execute("CREATE TABLE java_items (shop int, id serial, name varchar(20) NOT NULL, price numeric(8,2), at timestamptz,"
                + " PRIMARY KEY (shop, id)); CREATE INDEX java_items_name ON java_items (name, price)");
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        connection.setAutoCommit(false);
        PreparedStatement insert = connection.prepareStatement(
                "INSERT INTO java_items (shop, name, price, at) VALUES (1, ?, ?, ?)", new String[] {"id"});
        for (int i = 1; i <= 8; i++) {
            insert.setString(1, "item " + i);
            insert.setBigDecimal(2, BigDecimal.valueOf(i * 125, 2));
            insert.setObject(3, OffsetDateTime.parse("2027-01-08T10:00:00+02:00").plusDays(i));
            insert.addBatch();
        }
        insert.executeBatch();
        printRows(insert.getGeneratedKeys(), "id");
        Savepoint savepoint = connection.setSavepoint();
        System.out.println(statement.executeUpdate("DELETE FROM java_items"));
        connection.rollback(savepoint);
        connection.commit();

        // The driver switches to a named statement and binary results after five executions.
        PreparedStatement select = connection.prepareStatement("SELECT * FROM java_items WHERE id >= ? ORDER BY id");
        select.setFetchSize(3);
        for (int i = 1; i <= 7; i++) {
            select.setInt(1, i);
            printRows(select.executeQuery(), "id", "name", "price", "at");
        }
        connection.commit();
        System.out.println(connection.getTransactionIsolation() + " " + connection.isValid(10) + " " + connection.getSchema());
    }

    static void readMetadata(DatabaseMetaData metadata) throws SQLException {
        printRows(metadata.getSchemas(null, "public"), "TABLE_SCHEM");
        printRows(metadata.getTables(null, "public", "java%", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE");
        printRows(metadata.getColumns(null, "public", "java_items", "%"),
                "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE", "IS_AUTOINCREMENT");
        printRows(metadata.getPrimaryKeys(null, "public", "java_items"), "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
        printRows(metadata.getIndexInfo(null, "public", "java_items", false, true), "INDEX_NAME", "NON_UNIQUE", "COLUMN_NAME", "ASC_OR_DESC");
        printRows(metadata.getImportedKeys(null, "public", "java_items"), "FK_NAME");
        System.out.println(metadata.getMaxColumnsInIndex() + " " + metadata.getMaxTableNameLength() + " " + metadata.getTypeInfo().next()
                + " " + metadata.getSQLKeywords().contains("vacuum") + " " + metadata.getCatalogs().next());
    }

    static void printRows(ResultSet rows, String... columnNames) throws SQLException {
        while (rows.next()) {
            for (String name : columnNames) {
                System.out.print(rows.getObject(name) + "|");
            }
            System.out.println();
        }
    }
}
