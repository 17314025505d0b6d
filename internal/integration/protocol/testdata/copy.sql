CREATE TABLE cp (id int PRIMARY KEY, name text, day date DEFAULT '2027-01-08' NOT NULL)
COPY cp FROM STDIN <<< "1\ta\\tb\\\\\\101\\x42\\q\t2027-02-01\n2\t\\N\tJan 8 2027\n\\.\n"
COPY cp (name, id) FROM STDIN (FORMAT csv, HEADER, DELIMITER ';') <<< "name;id\r\n\"x;\"\"y\"\"\";3\r\n;4\r\n\"\";5\r\n\"two\r\nlines\";6\r\nZoë;7"
COPY cp (id, name) FROM STDIN WITH CSV NULL 'none' QUOTE '''' ESCAPE '\' <<< "8,none\r9,'none'\r10,'a\\'b'c\r"
COPY cp (id, name) FROM STDIN (FORMAT csv, FORCE_NOT_NULL (name), HEADER match) <<< "id,name\n11,\n"
COPY cp (id, name) FROM STDIN (FORMAT csv, FORCE_NULL (name), ENCODING 'LATIN1') <<< "12,\"\"\n13,\xe9\n"
COPY cp FROM STDIN <<< ""
COPY cp (id, name) FROM STDIN (FORMAT csv, HEADER match) <<< "name,id\n"
COPY cp (id, name) FROM STDIN (FORMAT csv, HEADER match) <<< ""
COPY cp (id) FROM STDIN (HEADER match) <<< "\\.\n"
COPY cp (id, name) FROM STDIN (FORMAT csv, HEADER match) <<< "id,name"
COPY cp (id, name) FROM STDIN (FORMAT csv, HEADER) <<< ""
COPY cp (id, name) FROM STDIN <<< "20\ta\n2x\tb\n"
COPY cp (id, name) FROM STDIN <<< "20\ta\n21\n"
COPY cp (id, name) FROM STDIN <<< "20\ta\tb\n"
COPY cp (id, name) FROM STDIN <<< "20\ta\n21\tb\r\n"
COPY cp (id, name) FROM STDIN <<< "20\ta\n21\t\xff\n"
COPY cp (id, name) FROM STDIN <<< "20\ta\n21\tb\n20\tc\n"
COPY cp (id, name) FROM STDIN <<< "20\ta\n3\tb\n21\tc\n"
COPY cp (id, day) FROM STDIN <<< "20\t\\N\n"
COPY cp (id, name) FROM STDIN CSV <<< "20,\"open"
BEGIN; COPY cp (id, name) FROM STDIN <<< "20\ta\n3\tb\n"
ROLLBACK
COPY cp (id) FROM STDIN BINARY <<< "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x04\x00\x00\x00\x1e\xff\xff"
COPY cp (id) FROM STDIN BINARY <<< "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x04\x00\x00"
COPY cp (absent) FROM STDIN
COPY cp (id, id) FROM STDIN
COPY cp FROM STDIN (FORMAT xml)
COPY cp FROM STDIN (DELIMITER ';;')
COPY cp FROM STDIN (QUOTE '"')
COPY cp TO STDOUT
COPY cp (name, id) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (id))
COPY (SELECT id, name FROM cp WHERE id < 3 ORDER BY id) TO STDOUT (FORMAT binary)
