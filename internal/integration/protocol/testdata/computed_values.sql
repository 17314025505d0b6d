CREATE TABLE cards (id int PRIMARY KEY, email text, metadata jsonb, amount numeric(10,2), settled_at timestamptz, fee numeric(10,2) GENERATED ALWAYS AS (round(amount * 0.029, 2)) STORED CHECK (fee < 1000), visits int DEFAULT 0, double_visits bigint GENERATED ALWAYS AS (visits * 2) STORED)
INSERT INTO cards (id, email, metadata, amount, settled_at) SELECT i, 'User' || i, jsonb_build_object('card', 'c' || i % 50), i, CASE WHEN i % 10 > 0 THEN '2026-01-01 00:00+00'::timestamptz END FROM generate_series(1, 300) i
CREATE UNIQUE INDEX ON cards (lower(email)); CREATE INDEX by_card ON cards ((metadata->>'card'), id); CREATE INDEX unsettled ON cards (amount) WHERE settled_at IS NULL; CREATE INDEX by_amount ON cards (amount DESC) INCLUDE (visits, metadata)
SELECT indexname FROM pg_indexes WHERE tablename = 'cards' ORDER BY 1
SELECT indnatts, indnkeyatts, indkey, indexprs IS NULL, indpred IS NULL FROM pg_index WHERE indrelid = 'cards'::regclass ORDER BY indexrelid::regclass::text
SELECT id, fee FROM cards WHERE metadata->>'card' = 'c7' ORDER BY id
SELECT id FROM cards WHERE metadata->>'card' IN ('c7', 'c8') AND amount > 200 AND metadata->>'card' <> email ORDER BY id
SELECT id, metadata->>'card' FROM cards WHERE lower(email) = 'user12'
SELECT id FROM cards WHERE settled_at IS NULL AND amount < 50 ORDER BY amount
SELECT id FROM cards WHERE amount < 4 ORDER BY amount
SELECT count(*), max(settled_at) FROM cards WHERE settled_at IS NULL
SELECT i, (SELECT count(*) FROM cards WHERE amount = i AND settled_at IS NULL) FROM generate_series(9, 11) i ORDER BY 1
INSERT INTO cards (id, email) VALUES (1000, 'USER12')
INSERT INTO cards (id, email) VALUES (1000, NULL), (1001, NULL) RETURNING *
INSERT INTO cards (id, email, amount) VALUES (1002, 'USER12', 500) ON CONFLICT (lower(email)) DO UPDATE SET amount = excluded.fee RETURNING id, amount, fee
INSERT INTO cards (id, email) VALUES (1002, 'x') ON CONFLICT (email) DO NOTHING
UPDATE cards SET visits = visits + 5 WHERE id = 3
SELECT visits, metadata FROM cards WHERE amount = 3
SELECT double_visits FROM cards WHERE id = 3
UPDATE cards SET settled_at = CASE WHEN settled_at IS NULL THEN '2026-02-01 00:00+00'::timestamptz END, metadata = '{"card": "c7"}' WHERE id IN (9, 10)
DELETE FROM cards WHERE id IN (20, 57)
SELECT id FROM cards WHERE settled_at IS NULL AND amount < 50 ORDER BY amount
SELECT id FROM cards WHERE metadata->>'card' = 'c7' ORDER BY id
ANALYZE cards
SELECT id FROM cards WHERE settled_at IS NULL AND amount < 50 ORDER BY amount
SELECT id FROM cards WHERE metadata->>'card' = 'c7' ORDER BY id
UPDATE cards SET fee = 1
UPDATE cards SET fee = DEFAULT, amount = 100 WHERE id = 1 RETURNING fee
UPDATE cards SET amount = 1000000 WHERE id = 1
INSERT INTO cards (id, fee) VALUES (2000, 1)
ALTER TABLE cards DROP COLUMN amount
ALTER TABLE cards ALTER COLUMN fee SET DEFAULT 1
ALTER TABLE cards DROP COLUMN email, DROP COLUMN settled_at
SELECT indexname FROM pg_indexes WHERE tablename = 'cards' ORDER BY 1
INSERT INTO cards VALUES (2000, '{"card": "c7"}', 3, DEFAULT, 4) RETURNING *
SELECT visits, metadata FROM cards WHERE amount = 3 ORDER BY 1
SELECT id FROM cards WHERE metadata->>'card' = 'c7' ORDER BY id
SELECT column_name, is_generated, column_default FROM information_schema.columns WHERE table_name = 'cards' ORDER BY ordinal_position
CREATE TABLE subscriptions (id int PRIMARY KEY, customer int, is_active bool, note text, started timestamptz, UNIQUE (id, customer)); INSERT INTO subscriptions VALUES (1, 1, true), (2, 1, false), (3, 1, false), (4, 0, NULL)
CREATE UNIQUE INDEX ON subscriptions (customer) WHERE NOT is_active
CREATE INDEX ON subscriptions ((1 / customer))
CREATE INDEX ON subscriptions ((1 / customer)) WHERE customer <> 0
BEGIN; CREATE UNIQUE INDEX one_active ON subscriptions (customer) INCLUDE (note) WHERE is_active; COMMIT
INSERT INTO subscriptions VALUES (5, 1, true)
INSERT INTO subscriptions VALUES (5, 1, true, 'again') ON CONFLICT (customer) WHERE is_active DO UPDATE SET note = excluded.note RETURNING id
INSERT INTO subscriptions VALUES (5, 1, true) ON CONFLICT (customer) DO NOTHING
SELECT note FROM subscriptions WHERE customer = 1 AND is_active
SELECT count(*) FROM subscriptions WHERE customer = 1
SELECT count(*) FROM subscriptions a JOIN subscriptions b USING (customer)
UPDATE subscriptions SET is_active = false WHERE id = 1; UPDATE subscriptions SET is_active = true WHERE id = 2
SELECT id, note FROM subscriptions WHERE customer = 1 AND is_active
CREATE INDEX ON subscriptions ((started::date))
CREATE INDEX ON subscriptions (date_trunc('day', started))
CREATE INDEX ON subscriptions ((note::date))
CREATE INDEX ON subscriptions (id) WHERE started < now()
CREATE INDEX ON subscriptions ((random()))
CREATE INDEX ON subscriptions ((started + interval '1 day'))
CREATE INDEX ON subscriptions ((ARRAY[started]::text))
CREATE INDEX ON subscriptions ((note || started))
CREATE INDEX ON subscriptions (to_jsonb(started))
CREATE INDEX ON subscriptions (id) WHERE started > note::date
CREATE INDEX ON subscriptions (id) WHERE started > DATE '2026-01-01'
CREATE INDEX ON subscriptions (((started AT TIME ZONE 'UTC')::date)) WHERE started > '2026-01-01'
CREATE TABLE invalid (a int, b int GENERATED ALWAYS AS (a) STORED, c int GENERATED ALWAYS AS (b) STORED)
DROP TABLE cards, subscriptions
