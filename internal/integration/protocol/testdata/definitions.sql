CREATE TABLE consent (id int PRIMARY KEY, by_mail bool, by_phone bool, is_reachable bool DEFAULT ((true OR NULL) IS NULL) NOT NULL, CHECK ((by_mail OR by_phone) IS NOT DISTINCT FROM is_reachable))
INSERT INTO consent VALUES (1, true, false, false)
INSERT INTO consent VALUES (2, false, false, DEFAULT) RETURNING *
ALTER TABLE consent ADD CHECK ((id = 2 OR id = 3) IS TRUE), ADD score int DEFAULT - (2 + 3) /* ) */ NOT NULL
INSERT INTO consent VALUES (4, true, true, true)
CREATE VIEW zoned_consent AS SELECT id, timestamptz '2026-03-01 12:00' AT TIME ZONE ('{"zone": "Asia/Tokyo"}'::jsonb ->> 'zone') AS local_time, (by_mail AND NULL) IS NULL AS is_open, score FROM consent -- comment
TABLE zoned_consent
CREATE RECURSIVE VIEW countdown (n) AS VALUES (3) UNION ALL SELECT n - 1 FROM countdown WHERE (n = 3 OR n = 2) IS TRUE
SELECT * FROM countdown ORDER BY n
CREATE TABLE branch (code int, city text, details json)
INSERT INTO branch VALUES (1, 'Oslo', '{}'), (2, 'Lima', '[1]')
SELECT code, city FROM branch GROUP BY code
ALTER TABLE branch ADD PRIMARY KEY (code)
SELECT code, city, details, count(*) FROM branch GROUP BY code ORDER BY code
SELECT code, city FROM branch GROUP BY ROLLUP (code)
SELECT to_json('branch'::regclass), jsonb_build_object('branch'::regclass, ARRAY['consent'::regclass]), json_agg('pg_catalog'::regnamespace)
SELECT concat('branch'::regclass, 1), 'in ' || 'branch'::regclass, format('%s %I', 'branch'::regclass, 'consent'::regclass), quote_literal('branch'::regclass)
SELECT '{branch,NULL}'::regclass[]::text, ARRAY['branch'::regclass]::text[], array_to_string(ARRAY['branch', 'consent']::regclass[], '+'), row_to_json(r) FROM (SELECT 'branch'::regclass AS name) r
DROP VIEW zoned_consent, countdown; DROP TABLE consent, branch
CREATE SEQUENCE ticket; CREATE TABLE queue (number int DEFAULT nextval('ticket'), label text DEFAULT 'ticket ' || currval('ticket'), desk int)
INSERT INTO queue (desk) SELECT generate_series(1, 3) RETURNING *
SELECT nextval('ticket'), currval('ticket'), nextval('ticket') - currval('ticket') FROM generate_series(1, 3)
SELECT set_config('application_name', 'desk ' || i, true), current_setting('application_name') FROM generate_series(1, 3) i
DROP TABLE queue; DROP SEQUENCE ticket
