CREATE TABLE payments (id int PRIMARY KEY, amount int, metadata jsonb);
INSERT INTO payments VALUES (1, 100, '{"channel": "web", "tags": [1]}'), (2, 200, NULL), (3, 300, '{}');
-- A function that does not return a set has one row, also for NULL.
SELECT count(*), sum(amount) FROM payments, jsonb_to_record(metadata) m (channel text);
SELECT id, m.* FROM payments, json_to_record(metadata::json) m (channel varchar(5), tags json, n int);
SELECT * FROM jsonb_to_record(NULL) m (a int, b jsonb);
SELECT * FROM json_to_record((SELECT metadata::json FROM payments WHERE id = 2)) m (a int);
SELECT id, to_json(m)::text FROM payments, jsonb_to_record(metadata) m (channel text);
SELECT id, kind FROM payments LEFT JOIN LATERAL (SELECT coalesce(channel, 'none') AS kind FROM jsonb_to_record(metadata) m (channel text)) q ON id < 3;
SELECT id FROM payments JOIN jsonb_to_record(metadata) m (channel text) ON channel IS NULL;
SELECT i, channel FROM generate_series(1, 4) i LEFT JOIN payments ON id = i, jsonb_to_record(metadata) m (channel text);
SELECT id, (SELECT count(*) FROM jsonb_to_record(metadata) m (channel text)) FROM payments;
SELECT id FROM payments WHERE EXISTS (SELECT FROM jsonb_to_record(metadata) m (channel text));
SELECT * FROM jsonb_to_record(NULL) m (a int) FULL JOIN payments ON id = a;
UPDATE payments SET amount = p.amount + 1 FROM payments p, jsonb_to_record(p.metadata) m (channel text) WHERE p.id = payments.id RETURNING payments.id;
SELECT id, t.* FROM payments, jsonb_typeof(metadata) WITH ORDINALITY t;
SELECT id, t.* FROM payments LEFT JOIN lower(metadata ->> 'channel') WITH ORDINALITY t ON id < 3;
SELECT * FROM string_to_array(NULL, ',') a, regexp_match(NULL, 'a') b, regexp_split_to_array(NULL, 'a') c;
-- A set-returning function has none.
SELECT count(*) FROM jsonb_to_recordset(NULL) m (a int);
SELECT id, key FROM payments, jsonb_each(metadata);
SELECT id, word FROM payments, string_to_table(metadata ->> 'channel', NULL) word;
SELECT id, word FROM payments, string_to_table(metadata ->> 'channel', 'e', NULL) word;
SELECT * FROM unnest(NULL::int[], ARRAY[1]) WITH ORDINALITY;
-- fails
SELECT * FROM jsonb_to_record('null') m (a int);
