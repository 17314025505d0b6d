CREATE SCHEMA kinds; CREATE TYPE kinds.status AS ENUM ('pending', 'captured', 'failed'); CREATE TYPE size AS ENUM ('small', 'large')
CREATE TYPE size AS ENUM ()
CREATE DOMAIN kinds.currency AS char(3) NOT NULL DEFAULT 'USD' CONSTRAINT is_code CHECK (VALUE ~ '^[A-Z]{3}$' AND VALUE <> 'value')
SET search_path = kinds, public
CREATE TABLE public.transfers (id int PRIMARY KEY, status status NOT NULL DEFAULT 'pending'::status, size size, "From" currency, target currency DEFAULT 'EUR', address inet)
CREATE INDEX ON transfers (id) WHERE status = 'pending'::status; CREATE INDEX ON transfers (status, address); CREATE VIEW public.unfinished AS SELECT id, status FROM transfers WHERE status < 'captured'::status
RESET search_path
INSERT INTO transfers VALUES (1, 'failed', 'small', 'GBP', 'JPY', '10.1.2.3'), (2, DEFAULT, NULL, DEFAULT, DEFAULT, '10.1.2.3/8'), (3, 'captured', 'large', 'USD', 'USD', '::ffff:1.2.3.4'), (4, 'pending', 'large', 'USD', 'USD', '2001:DB8::1/64'), (5, 'pending', NULL, 'USD', 'USD', '9.255.0.1'), (6, 'pending', NULL, 'USD', 'USD', '10.0.0.1/16')
INSERT INTO transfers (id, status) VALUES (7, 'lost')
INSERT INTO transfers (id, status) VALUES (7, 'failed'::text)
INSERT INTO transfers (id, target) VALUES (7, 'usd')
INSERT INTO transfers (id, "From") VALUES (7, NULL)
SELECT 'USD'::kinds.currency::text
INSERT INTO transfers (id, target) VALUES (7, 'usd'::kinds.currency)
SELECT id, status::text, size::text, "From"::text, target::text, address FROM transfers ORDER BY transfers.status DESC, id
SELECT id, status::text FROM unfinished ORDER BY id
SELECT min(status)::text, max(size)::text, count(DISTINCT status), array_agg(status ORDER BY id)::text, json_agg(status ORDER BY id)::jsonb, min(address), max(address) FROM transfers
SELECT status || '!', to_jsonb(status), to_jsonb(address), concat(status, address), coalesce(size, 'small')::text, greatest(status, 'captured')::text FROM transfers ORDER BY id
SELECT status::text, count(*) FROM transfers WHERE status IN ('pending', 'failed') AND status = ANY ('{pending,failed}') GROUP BY status ORDER BY transfers.status
SELECT count(*) FROM transfers a JOIN transfers b USING (status) WHERE a.status = 'pending'
SELECT 1 FROM transfers WHERE status = size
SELECT 1 FROM transfers WHERE status = 1
SELECT status + 1 FROM transfers
SELECT status::int FROM transfers
SELECT upper(status) FROM transfers
PREPARE by_status AS SELECT id FROM transfers WHERE status = $1 ORDER BY id; EXECUTE by_status('failed')
UPDATE transfers SET status = lower('FAILED')::kinds.status WHERE id = 2 RETURNING status::text
SELECT id FROM transfers WHERE status = 'pending' ORDER BY id
SELECT address, address::text, host(address), masklen(address), family(address), address << '10.0.0.0/8', address <<= '10.0.0.0/8', address >> '10.0.0.2', address >>= '10.1.2.3', address && '10.0.0.0/7' FROM transfers ORDER BY transfers.address
SELECT id FROM transfers WHERE status = 'pending' AND address > '10.0.0.0' ORDER BY id
SELECT '10.0.0.256'::inet
SELECT '10.0.0.1/33'::inet
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'transfers'::regclass AND attname IN ('status', 'size', 'address') ORDER BY attnum
SELECT typname, typtype, enumlabel FROM pg_enum JOIN pg_type t ON t.oid = enumtypid ORDER BY 1, enumsortorder
SELECT data_type, udt_schema, udt_name FROM information_schema.columns WHERE table_name = 'transfers' AND column_name = 'status'
COMMENT ON TYPE size IS 'of a transfer'; SELECT obj_description(oid, 'pg_type') FROM pg_type WHERE typname = 'size'
DROP TYPE size
DROP TYPE absent
DROP TYPE IF EXISTS absent
ALTER TABLE transfers DROP COLUMN size; CREATE VIEW sizes AS SELECT 'small'::size::text AS name
DROP TYPE size
SET client_min_messages = warning; DROP VIEW sizes, unfinished; DROP TYPE size; DROP TABLE transfers; DROP SCHEMA kinds CASCADE
CREATE DOMAIN quantity AS int NOT NULL DEFAULT 7 CHECK (VALUE > 0); CREATE TYPE tier AS ENUM ('basic')
CREATE TABLE stock (id int PRIMARY KEY, held quantity DEFAULT 1, ordered quantity, tier tier)
ALTER TABLE stock ALTER held DROP DEFAULT, ALTER ordered DROP NOT NULL
INSERT INTO stock (id) VALUES (1) RETURNING held::int, ordered::int
INSERT INTO stock (id, ordered) VALUES (2, NULL)
ALTER TABLE stock DROP CONSTRAINT quantity_check
SELECT conname FROM pg_constraint WHERE conrelid = 'stock'::regclass
SELECT attname, format_type(atttypid, atttypmod), attnotnull, atthasdef FROM pg_attribute WHERE attrelid = 'stock'::regclass AND attnum > 0 ORDER BY attnum
SELECT pg_typeof(held)::text, pg_typeof(tier)::text, pg_typeof(1::quantity)::text, pg_typeof(held + 1)::text FROM stock
CREATE TABLE stock_copy AS SELECT id, held FROM (TABLE stock) copied
INSERT INTO stock_copy VALUES (2, 0)
INSERT INTO stock_copy VALUES (2) RETURNING held::int
ALTER TABLE stock DROP held
INSERT INTO stock (id, ordered) VALUES (2, 0)
DROP DOMAIN quantity
DROP TABLE stock, stock_copy; DROP DOMAIN quantity; DROP TYPE tier
SELECT '::1.2.3.4'::inet, '::1:0/120'::inet::text, host('::102:304'), '::102'::inet
