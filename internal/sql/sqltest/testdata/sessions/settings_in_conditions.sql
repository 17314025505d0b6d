-- In PostgreSQL, a key bound or a one-time filter reads a setting once, and another condition for each row.
CREATE TABLE items (id bigint PRIMARY KEY, code varchar(9), n int);
CREATE INDEX ON items (code);
CREATE TABLE pairs (tenant int, id int, PRIMARY KEY (tenant, id));
CREATE VIEW item_view AS SELECT id, n + 1 AS m FROM items;
INSERT INTO items SELECT i, i, i FROM generate_series(1, 4) i;
INSERT INTO pairs VALUES (1, 1), (1, 2), (2, 1), (2, 2);
SET app.id = 1;
-- unsupported
SELECT id, set_config('app.id', (id + 1)::text, false) FROM items WHERE id = current_setting('app.id')::int;
-- unsupported
SELECT id, (SELECT set_config('app.id', '3', false)) FROM items WHERE code = current_setting('app.id');
-- unsupported
SELECT id, set_config('app.id', (id + 1)::text, false) FROM item_view WHERE id = current_setting('app.id')::int;
-- unsupported
SELECT id, set_config('app.id', '1', false) FROM items WHERE id IN (current_setting('app.id')::int, 2);
-- unsupported
SELECT id, set_config('app.id', '2', false) FROM pairs WHERE tenant = current_setting('app.id')::int;
-- unsupported
SELECT i.id, set_config('app.id', '3', false) FROM items i JOIN items j ON j.id = i.n WHERE i.id = current_setting('app.id')::int;
SET app.id = 1;
-- unsupported
UPDATE items SET n = set_config('app.id', (id + 1)::text, false)::int - 1 WHERE id = current_setting('app.id')::int RETURNING id;
-- unsupported
SELECT ARRAY(SELECT set_config('app.id', (id + 1)::text, false) FROM items WHERE id = current_setting('app.id')::int);
SET app.id = 1;
-- unsupported
SELECT id, set_config('app.id', '2', false) FROM items WHERE current_setting('app.id') = '1';
-- unsupported
SELECT id FROM items WHERE current_setting('app.id') < coalesce((SELECT set_config('app.id', '3', false)), '');
-- unsupported
SELECT id FROM items WHERE current_setting('app.id') = '3' AND set_config('app.id', '1', false) <> '';
-- unsupported
SELECT count(id), max(set_config('app.id', '2', false)) FROM generate_series(1, 2) i LEFT JOIN items ON current_setting('app.id') = '1' AND n = i;
-- unsupported
SELECT id, set_config('app.id', (id + 1)::text, false) FROM items WHERE n = current_setting('app.id')::int;
-- unsupported
SELECT set_config('app.id', i::text, false), (SELECT max(n) FROM items WHERE id = current_setting('app.id')::int AND n >= i) FROM generate_series(1, 3) i;
-- unsupported
SELECT set_config('app.id', '1', false)::int UNION ALL SELECT id FROM items WHERE id = current_setting('app.id')::int;
-- unsupported
SELECT id FROM set_config('app.id', '2', false), items WHERE id = current_setting('app.id')::int;
-- unsupported
SELECT id FROM items WHERE (SELECT set_config('app.id', '3', false)) <> '' AND id = current_setting('app.id')::int;
-- unsupported
SELECT id, set_config('app.id', '2', false) FROM items WHERE id = CASE WHEN current_setting('app.id') = '3' THEN 1 ELSE current_setting('app.unset')::int END;
-- fails
SELECT id, set_config('app.id', '2', false) FROM items WHERE id = current_setting('app.unset')::int;
