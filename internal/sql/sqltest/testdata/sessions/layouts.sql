-- A wider type changes the result of to_hex, in an index and in a check.
CREATE TABLE widened (id int, amount int, code int, note varchar(3)) PARTITION BY RANGE (id);
INSERT INTO widened VALUES (1, -5, -5, 'abc'), (200, -5, 5, 'abc');
CREATE UNIQUE INDEX ON widened_own (to_hex(amount), id);
ALTER TABLE widened ALTER amount TYPE bigint;
-- fails
INSERT INTO widened VALUES (1, -5, 0);
SELECT id FROM widened_own WHERE to_hex(amount) = 'fffffffffffffffb' AND id = 1;
ALTER TABLE widened_own ADD CHECK (length(to_hex(code)) <= 8), ADD CHECK (note <> '');
-- fails
ALTER TABLE widened ALTER code TYPE bigint;
UPDATE widened SET code = 5;
ALTER TABLE widened ALTER code TYPE bigint, ALTER note TYPE text;
-- fails
INSERT INTO widened VALUES (2, 0, -5);
SELECT * FROM widened ORDER BY id;
CREATE VIEW widened_codes AS SELECT id FROM widened_own WHERE to_hex(code) = '5';
-- fails
ALTER TABLE widened ALTER code TYPE numeric;
CREATE TABLE documents (id int, body text) PARTITION BY RANGE (id);
CREATE UNIQUE INDEX ON documents_own (body, id);
-- unsupported
ALTER TABLE documents ALTER body TYPE jsonb USING body::jsonb;
-- Literals keep their values under a new type of their column.
SET TimeZone = 'Asia/Tokyo';
CREATE TABLE contracts (id int, starts timestamptz, ends timestamptz, signed date, paid timestamp) PARTITION BY RANGE (id);
ALTER TABLE contracts_own ALTER starts SET DEFAULT '2026-01-01', ALTER ends SET DEFAULT '2026-02-01 03:00', ALTER signed SET DEFAULT '2025-12-01 12:00',
    ALTER paid SET DEFAULT '2026-01-05 01:00+00';
ALTER TABLE contracts_own ADD CHECK (starts >= '2026-01-01'), ADD CHECK (ends IN ('2026-02-01 03:00', '2026-03-01')), ADD CHECK (signed BETWEEN '2025-12-01 12:00' AND '2026-01-01');
INSERT INTO contracts_own (id) VALUES (1);
ALTER TABLE contracts ALTER starts TYPE date, ALTER ends TYPE timestamp, ALTER signed TYPE timestamptz, ALTER paid TYPE timestamptz;
INSERT INTO contracts_own (id) VALUES (2);
-- fails
INSERT INTO contracts_own (id, starts) VALUES (3, '2025-12-31');
INSERT INTO contracts_own (id, ends, signed) VALUES (4, '2026-03-01', '2025-12-01 06:00');
SELECT * FROM contracts ORDER BY id;
RESET TimeZone;
CREATE TABLE prices (id int, code int, rate numeric, label text, unit char(3), tags int[]) PARTITION BY RANGE (id);
ALTER TABLE prices_own ALTER code SET DEFAULT '007', ALTER rate SET DEFAULT '1.5', ALTER label SET DEFAULT '5', ALTER unit SET DEFAULT 'kg ', ALTER tags SET DEFAULT '{01}';
ALTER TABLE prices_own ADD CONSTRAINT high_rate CHECK (rate > '1.4' AND label <> '');
ALTER TABLE prices ALTER code TYPE text, ALTER rate TYPE int, ALTER unit TYPE text, ALTER tags TYPE text[];
INSERT INTO prices_own (id) VALUES (1) RETURNING *;
-- fails
INSERT INTO prices_own (id, rate) VALUES (2, 1);
ALTER TABLE prices_own DROP CONSTRAINT high_rate;
-- fails
ALTER TABLE prices ALTER label TYPE int USING label::int * 100;
ALTER TABLE prices ALTER label DROP DEFAULT;
ALTER TABLE prices_own ADD CHECK (label > '10');
-- fails
ALTER TABLE prices ALTER label TYPE int USING label::int * 100;
CREATE TYPE stage AS ENUM ('new', 'done');
CREATE TABLE tasks (id int, stage stage, source regclass, kind regtype, name text) PARTITION BY RANGE (id);
CREATE INDEX ON tasks_own (id) WHERE stage < 'done';
-- fails
ALTER TABLE tasks ALTER stage TYPE text;
-- These depend on the catalog.
-- fails
CREATE INDEX ON tasks_own (id) WHERE stage = enum_last(stage);
-- fails
CREATE INDEX ON tasks_own ((stage = enum_first(stage)));
-- fails
CREATE INDEX ON tasks_own (cardinality(enum_range(stage)));
-- fails
CREATE INDEX ON tasks_own ((source::text));
-- fails
CREATE INDEX ON tasks_own ((name::regclass));
-- fails
CREATE INDEX ON tasks_own ((kind::text));
-- fails
CREATE INDEX ON tasks_own (concat(source, id));
-- fails
CREATE INDEX ON tasks_own ((to_jsonb(stage) ->> 0));
-- fails
CREATE INDEX ON tasks_own (length(pg_typeof(id)::text));
-- fails
ALTER TABLE tasks ADD is_last bool GENERATED ALWAYS AS (stage = enum_last(stage)) STORED;
-- fails
ALTER TABLE tasks ADD source_name text GENERATED ALWAYS AS (source::text) STORED;
CREATE INDEX ON tasks_own ((source::oid), kind);
-- An action reaches a partition that differs from its parent.
CREATE TABLE payments (id int, currency text DEFAULT 'EUR', fee int, note text) PARTITION BY RANGE (id);
ALTER TABLE payments_own ALTER currency SET DEFAULT 'USD', ALTER fee SET DEFAULT 1;
ALTER TABLE payments_own ALTER note SET NOT NULL;
ALTER TABLE payments ALTER currency SET DEFAULT 'EUR', ALTER fee DROP DEFAULT, ALTER note DROP NOT NULL;
INSERT INTO payments_own (id) VALUES (1) RETURNING *;
-- A new default names the objects of the session, and a new column takes its own default.
CREATE SEQUENCE ids;
CREATE SCHEMA tenant;
CREATE SEQUENCE tenant.ids START 1000;
CREATE DOMAIN ticket AS bigint DEFAULT nextval('ids');
CREATE TABLE orders (id int, number bigint DEFAULT nextval('ids')) PARTITION BY RANGE (id);
SET search_path = tenant, public;
ALTER TABLE orders ALTER number SET DEFAULT nextval('ids');
INSERT INTO orders_own (id) VALUES (1), (2) RETURNING number;
ALTER TABLE orders ADD position serial, ALTER position SET DEFAULT 0, ADD ticket ticket, ALTER ticket SET DEFAULT 0;
INSERT INTO orders_own (id) VALUES (3);
SELECT * FROM orders ORDER BY id;
RESET search_path;
