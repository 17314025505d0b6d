CREATE TYPE state AS ENUM ('new', 'paid'); CREATE DOMAIN money_amount AS bigint NOT NULL DEFAULT 0 CHECK (VALUE >= 0); CREATE DOMAIN open_state AS state CHECK (VALUE <> 'paid')
CREATE TABLE orders (state state DEFAULT 'new', id int, balance money_amount, history state[], next open_state, PRIMARY KEY (state, id)); CREATE INDEX ON orders (id) WHERE state = 'paid'; CREATE VIEW order_states AS SELECT id, state FROM orders
INSERT INTO orders VALUES ('new', 1, 5, '{new}', 'new'), ('paid', 2, 7, '{new,paid}', NULL)
COPY orders (id, state, history) FROM STDIN <<< "3\tpaid\t{paid}\n"
COPY orders (id, balance) FROM STDIN <<< "4\t-1\n"
COPY orders (id, balance) FROM STDIN <<< "4\t\\N\n"
COPY (SELECT * FROM orders ORDER BY id) TO STDOUT
COPY (SELECT state FROM orders ORDER BY id) TO STDOUT (FORMAT binary)
UPDATE orders SET balance = balance - 6 WHERE state = 'new' AND id = 1
pipeline: UPDATE orders SET balance = balance - 3 WHERE state = 'new' AND id = 1; UPDATE orders SET balance = balance - 3 WHERE state = 'new' AND id = 1
UPDATE orders SET balance = balance + NULL::int WHERE state = 'new' AND id = 1
UPDATE orders SET next = 'paid'
INSERT INTO orders (id) VALUES (1) ON CONFLICT (state, id) DO UPDATE SET balance = -1
PREPARE find_orders AS SELECT id, state::text FROM orders WHERE state = $1 AND $1 > 'new' ORDER BY id; PREPARE add_order AS INSERT INTO orders (state, id) VALUES ($1, $2); PREPARE find_any AS SELECT count(*) FROM orders WHERE state = ANY ($1)
EXECUTE find_orders('paid')
ALTER TYPE state ADD VALUE 'failed'
ALTER TYPE state ADD VALUE 'failed'
ALTER TYPE state ADD VALUE IF NOT EXISTS 'failed'
ALTER TYPE state ADD VALUE 'held' AFTER 'absent'
EXECUTE add_order('failed', 4); EXECUTE find_orders('failed'); EXECUTE find_any('{failed,new}')
ALTER TYPE state ADD VALUE 'authorized' BEFORE 'paid'
ALTER TYPE state ADD VALUE 'draft' BEFORE 'new'
EXECUTE add_order('authorized', 5); EXECUTE find_orders('authorized'); SELECT id, state::text, history::text, next::text FROM orders ORDER BY orders.state, id
SELECT id FROM order_states WHERE state = 'paid' AND id > 0 ORDER BY id
SELECT enum_range(NULL::state)::text, enum_first(NULL::state)::text, enum_last(NULL::state)::text, (SELECT array_agg(enumlabel::text ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = 'state'::regtype)
ALTER TYPE state RENAME VALUE 'failed' TO 'declined'
ALTER TYPE state RENAME TO order_state
SELECT id, state::text, pg_typeof(state)::text, pg_typeof(history)::text FROM order_states JOIN orders USING (id, state) ORDER BY id
SELECT attname, atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attnum > 0 ORDER BY attnum
SELECT state::text, rank() OVER (ORDER BY state), lag(state) OVER (ORDER BY id)::text, CASE state WHEN 'paid' THEN 1 END, state BETWEEN 'new' AND 'paid', nullif(state, 'paid')::text, to_jsonb(history), 'paid' = ANY (history) FROM orders ORDER BY id
SELECT state::text FROM (SELECT state FROM orders UNION SELECT 'draft' EXCEPT SELECT 'paid') states ORDER BY states.state
SELECT mode() WITHIN GROUP (ORDER BY state)::text, string_agg(state::text, ',' ORDER BY state), (SELECT count(*) FROM orders, unnest(history) h WHERE h = 'paid') FROM orders
SELECT sum(state) FROM orders
CREATE INDEX ON orders ((state::text))
SELECT id, (balance - 5)::money_amount::bigint FROM orders WHERE id < 3 ORDER BY id
SELECT (balance - 6)::money_amount::bigint FROM orders WHERE id = 1
SELECT NULL::money_amount
SELECT CASE WHEN id > 9 THEN (-id)::money_amount::bigint END FROM orders WHERE id = 1
SELECT pg_typeof(balance::bigint)::text, pg_typeof(coalesce(balance, balance))::text, pg_typeof(coalesce(balance, 0))::text, pg_typeof(greatest(balance, 1::money_amount))::text, pg_typeof(id::money_amount)::text, pg_typeof(id)::text, pg_typeof(CASE WHEN true THEN balance END)::text FROM orders WHERE id = 1
SELECT pg_typeof(balance)::text, pg_typeof(max(balance))::text, pg_typeof((SELECT balance FROM orders LIMIT 1))::text FROM orders GROUP BY balance LIMIT 1
CREATE TABLE balances AS WITH all_balances AS (SELECT balance AS kept, balance AS mixed, balance::bigint AS base FROM orders UNION ALL SELECT 1::money_amount, 2, 3) SELECT * FROM all_balances UNION TABLE all_balances
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'balances'::regclass AND attnum > 0 ORDER BY attnum
INSERT INTO balances VALUES (1, -1, -1)
INSERT INTO balances VALUES (-1, 1, 1)
ALTER TABLE balances ALTER mixed TYPE money_amount
ALTER TABLE balances ALTER kept TYPE bigint, ADD added money_amount; INSERT INTO balances VALUES (-1); ALTER TABLE balances RENAME added TO renamed
UPDATE balances SET renamed = -1
ALTER TABLE balances ADD refused money_amount DEFAULT -1
CREATE TYPE reduced AS ENUM ('open', 'closed'); DROP VIEW order_states; ALTER TABLE orders ALTER next TYPE reduced USING CASE WHEN next IS NULL THEN 'closed' ELSE 'open' END::reduced
SELECT id, next::text FROM orders ORDER BY orders.next, id
DROP TYPE order_state
DROP DOMAIN order_state
SELECT * FROM order_state
DROP TABLE orders, balances; DROP DOMAIN open_state, money_amount; DROP TYPE order_state, reduced
SELECT '2024-337'::date, '2023-366'::date, '2024-060 10:00'::timestamp
