CREATE TABLE w (a int, b text, n numeric(6,2) DEFAULT 1.5 NOT NULL, c varchar(3) CHECK (c <> 'bad'), PRIMARY KEY (a, b))
INSERT INTO w (a, b) VALUES (1, 'x'), (2, 'x'), (3, 'x') RETURNING *
INSERT INTO w (a, b) VALUES (4, 'x'), (4, 'x')
INSERT INTO w (a, b) VALUES (4, 'x'), (1, 'x')
INSERT INTO w (a) VALUES (4)
INSERT INTO w VALUES (4, 'x', 1, 'bad')
INSERT INTO w VALUES (4, 'x', 1, 'long')
UPDATE w SET n = NULL
UPDATE w SET c = 'bad' WHERE a = 1 AND b = 'x'
UPDATE w SET n = n + 0.005 WHERE a = 1 AND b = 'x'
UPDATE w SET n = n - 0.25 WHERE a = 2 AND b = 'x'
UPDATE w SET n = n + 9999 WHERE a = 2 AND b = 'x'
UPDATE w SET a = a + 10
UPDATE w SET a = 12 WHERE a = 11 AND b = 'x'
UPDATE w SET b = 'y' WHERE a = 11 AND b = 'x' AND n > 0 RETURNING b, n * 2
INSERT INTO w SELECT a + 100, b, n FROM w
DELETE FROM w WHERE a > 112 RETURNING a
INSERT INTO w (a, b) VALUES (12, 'x'), (14, 'x'), (14, 'x') ON CONFLICT DO NOTHING
INSERT INTO w VALUES (12, 'x', 5), (15, 'x', 5) ON CONFLICT (a, b) DO UPDATE SET n = w.n + excluded.n RETURNING *
INSERT INTO w VALUES (12, 'x', 5) ON CONFLICT (a, b) DO UPDATE SET n = 0 WHERE w.n > 100
INSERT INTO w VALUES (16, 'x', 5), (16, 'x', 6) ON CONFLICT (a, b) DO UPDATE SET n = 0
SELECT * FROM w ORDER BY a, b
CREATE TABLE keyless (v text); INSERT INTO keyless VALUES ('b'), ('a'), ('b')
UPDATE keyless SET v = 'c' WHERE v = 'a'; DELETE FROM keyless WHERE v = 'z'; SELECT * FROM keyless ORDER BY v
CREATE TABLE numbered (id serial PRIMARY KEY, other bigint GENERATED ALWAYS AS IDENTITY (START 100 INCREMENT -2 MAXVALUE 100), v int)
SELECT currval('numbered_id_seq')
INSERT INTO numbered (v) VALUES (1), (2) RETURNING *
INSERT INTO numbered (other) VALUES (1)
SELECT currval('numbered_id_seq'), setval(pg_get_serial_sequence('numbered', 'id'), 50)
INSERT INTO numbered DEFAULT VALUES RETURNING *
TRUNCATE numbered RESTART IDENTITY; INSERT INTO numbered DEFAULT VALUES; SELECT * FROM numbered
CREATE SEQUENCE short MAXVALUE 2; SELECT nextval('short'), nextval('short')
SELECT nextval('short')
