CREATE TABLE parents (id serial PRIMARY KEY, name text);
CREATE TABLE children (id bigserial PRIMARY KEY, parent_id bigint, batch bigint);
CREATE SEQUENCE batches;
-- Dumps.
SELECT pg_catalog.setval('public.parents_id_seq', 7, true);
SELECT pg_catalog.set_config('search_path', 'public', false);
SELECT set_config(name, 'UTC', false) FROM pg_settings WHERE name = 'TimeZone';
-- Resets of sequences after a load.
INSERT INTO parents VALUES (20, 'a'), (21, 'b');
SELECT setval(pg_get_serial_sequence('"parents"', 'id'), coalesce(max("id"), 1), max("id") IS NOT NULL) FROM "parents";
SELECT setval('parents_id_seq', (SELECT coalesce(max(id) + (SELECT seqincrement FROM pg_sequence WHERE seqrelid = 'parents_id_seq'::regclass), 1) FROM parents), false);
SELECT setval('parents_id_seq', greatest(nextval('parents_id_seq') - 1, (SELECT max(id) FROM parents)));
SELECT setval('parents_id_seq', (SELECT greatest(max(id) + 1, nextval('parents_id_seq')) - 1 FROM parents));
SELECT setval(oid::regclass, 100) FROM pg_class WHERE relkind = 'S' AND relname IN ('batches', 'children_id_seq');
SELECT * FROM setval('batches', 200) AS result;
SELECT count(*) FROM (SELECT setval('batches', max(id)) FROM parents) q;
-- Settings of a request.
-- parameters: public | {"role": "reader"} | GET
SELECT set_config('search_path', $1, true), set_config('request.jwt.claims', $2, true), set_config('request.method', $3, true);
SELECT set_config(key, value, false) FROM json_each_text('{"app.user": "a", "app.zone": "UTC"}');
SELECT current_setting('app.user') AS old, set_config('app.user', 'b', false) AS new;
SELECT set_config('app.id', (SELECT id::text FROM parents WHERE name = current_setting('app.user')), false);
SELECT set_config('app.id', id::text, false) FROM parents WHERE name = current_setting('app.user');
SELECT set_config('TimeZone', (SELECT 'UTC' FROM parents WHERE id = 20 AND now() > to_timestamp(id)), false);
-- Generated keys.
SELECT nextval('parents_id_seq') FROM generate_series(1, 3);
SELECT * FROM nextval('batches');
INSERT INTO parents SELECT nextval('parents_id_seq'), name FROM parents ORDER BY id RETURNING *;
INSERT INTO parents SELECT nextval('parents_id_seq'), 'c' UNION ALL SELECT nextval('parents_id_seq'), 'd' RETURNING *;
INSERT INTO parents VALUES ((SELECT nextval('parents_id_seq')), 'e'), ((SELECT nextval('parents_id_seq')), 'f') RETURNING *;
INSERT INTO children (parent_id) VALUES ((SELECT currval(pg_get_serial_sequence('parents', 'id')))) RETURNING *;
INSERT INTO children (parent_id) SELECT id FROM parents WHERE id = currval(pg_get_serial_sequence('public.parents', 'id')) RETURNING *;
INSERT INTO children (parent_id, batch) SELECT id, (SELECT nextval('batches')) FROM parents ORDER BY id RETURNING *;
INSERT INTO children (batch) VALUES (coalesce((SELECT max(batch) FROM children), (SELECT nextval('batches')))) RETURNING *;
WITH b AS (SELECT nextval('batches') n) UPDATE children SET batch = n FROM b RETURNING batch;
SELECT CASE nextval('batches') % 2 WHEN 0 THEN 'even' WHEN 1 THEN 'odd' END FROM generate_series(1, 3);
SELECT nextval('batches'), nextval('parents_id_seq'), nextval('children_id_seq');
