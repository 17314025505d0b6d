CREATE SEQUENCE s;
CREATE TABLE items (id bigint PRIMARY KEY DEFAULT nextval('s'), root bigint DEFAULT currval('s'), n bigint);
INSERT INTO items (n) SELECT generate_series(1, 4);
INSERT INTO items (n) SELECT nextval('s') FROM generate_series(1, 3);
SELECT * FROM items;
SELECT nextval('s'), nextval('s'), CASE WHEN i % 2 = 0 THEN nextval('s') ELSE -nextval('s') END, currval('s') FROM generate_series(1, 4) i;
-- unsupported
SELECT currval('s'), n FROM (SELECT nextval('s') n FROM generate_series(1, 4)) q;
SELECT c, n FROM (SELECT nextval('s') n, currval('s') c FROM generate_series(1, 4)) q;
-- unsupported
SELECT currval('s') FROM generate_series(1, 6) WHERE nextval('s') % 2 = 0;
SELECT nextval('s'), nextval('s'), id FROM items ORDER BY id DESC;
-- unsupported
SELECT nextval('s'), currval('s') FROM generate_series(1, 4) ORDER BY 1 DESC;
-- unsupported
SELECT sum(nextval('s')), sum(currval('s')) FROM items;
SELECT nextval('s') FROM generate_series(1, 9) LIMIT 2 OFFSET 3;
SELECT nextval('s'), id FROM items ORDER BY id DESC LIMIT 2 OFFSET 1;
SELECT * FROM (SELECT nextval('s') FROM generate_series(1, 9)) q LIMIT 2;
SELECT nextval('s');
SELECT 1 FROM setval('s', 700);
SELECT nextval('s');
SELECT count(*) FROM (SELECT setval('s', max(id)) FROM items) q;
SELECT nextval('s');
-- unsupported
SELECT id FROM items, setval('s', 800);
SELECT nextval('s');
-- unsupported
SELECT id FROM items LEFT JOIN setval('s', 900) ON true;
SELECT nextval('s');
SELECT 1 FROM (SELECT count(nextval('s')) FROM items) q;
SELECT nextval('s');
SELECT 1 FROM (SELECT nextval('s') UNION ALL SELECT nextval('s') FROM items) q;
SELECT nextval('s');
WITH w AS (SELECT nextval('s') FROM items) SELECT count(*) FROM w;
SELECT nextval('s');
SELECT 1 FROM set_config('TimeZone', 'Asia/Tokyo', false);
SHOW TimeZone;
CREATE TABLE orders (id serial PRIMARY KEY, n int);
INSERT INTO orders (n) VALUES (1), (2), (3) RETURNING id, currval('orders_id_seq');
INSERT INTO orders (n) SELECT generate_series(1, 3) RETURNING id, currval('orders_id_seq');
UPDATE orders SET n = nextval('s') RETURNING n = currval('s');
CREATE SEQUENCE guarded;
SELECT CASE WHEN random() < 0 THEN (SELECT setval('guarded', 9)) END, coalesce(length(current_user), (SELECT 1 + (SELECT nextval('guarded')))) > 0;
-- unsupported
SELECT i, CASE WHEN i > 1 THEN (SELECT nextval('guarded')) END FROM generate_series(1, 3) i;
-- unsupported
SELECT i, CASE WHEN i > 1 THEN (SELECT nextval('guarded') + i) END FROM generate_series(1, 3) i;
SELECT nextval('guarded');
SELECT coalesce((SELECT nextval('guarded')), 0), (SELECT currval('guarded')), (SELECT nextval('guarded'));
-- unsupported
SELECT coalesce((SELECT nextval('guarded')), 0), (WITH w AS (SELECT currval('guarded')) SELECT currval FROM w);
SELECT coalesce((SELECT set_config('application_name', 'billing', false)), ''), (SELECT current_setting('application_name'));
WITH w AS (SELECT (SELECT 1 + (SELECT nextval('guarded')))) TABLE w UNION TABLE w;
WITH w AS (SELECT (SELECT gen_random_uuid())), v AS (TABLE w) SELECT count(*) FROM (TABLE v UNION TABLE v) u;
-- unsupported
SELECT CASE WHEN i = 5 THEN (SELECT setval('guarded', 1)) END, CASE WHEN i = 5 THEN i IN (1, (SELECT nextval('guarded'))) END FROM generate_series(1, 3) i;
SELECT nextval('guarded');
-- unsupported
SELECT i > 2 AND (SELECT nextval('guarded') + i) > 0, length(current_user) > 0 OR i IN (SELECT nextval('guarded')) FROM generate_series(1, 3) i;
SELECT nextval('guarded');
