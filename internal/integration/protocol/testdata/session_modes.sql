CREATE TABLE modes (id int PRIMARY KEY)
SELECT set_config('app.user', 'ann', false), set_config('TimeZone', 'Asia/Tokyo', NULL)
SELECT current_setting('app.user'), current_setting('TimeZone')
SELECT set_config('app.user', NULL, false)
SELECT current_setting('app.user')
SELECT set_config('statement_timeout', '1h', false)
BEGIN
SELECT set_config('statement_timeout', NULL, true)
COMMIT
SHOW statement_timeout
SELECT set_config(NULL, 'a', false)
BEGIN
SAVEPOINT s
SET TRANSACTION READ ONLY
RELEASE s
INSERT INTO modes VALUES (1)
COMMIT
BEGIN READ ONLY
SAVEPOINT s
SET TRANSACTION READ WRITE
ROLLBACK TO s
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
ROLLBACK
SELECT set_config('app.step', 'first', false), current_setting('app.step')
SELECT current_setting('app.step'), set_config('app.step', 'second', false), current_setting('app.step')
SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL
SET app.step = 'second'
SELECT current_setting('app.step') FROM set_config('app.step', 'third', false)
SELECT current_setting('app.step') FROM (SELECT set_config('app.step', 'fourth', false)) AS changed
SELECT set_config('app.step', i::text, false), current_setting('app.step') FROM generate_series(1, 3) i
SELECT set_config('app.step', (current_setting('app.step')::int + i)::text, false) FROM generate_series(1, 3) i
SELECT set_config('TimeZone', 'Asia/Tokyo', true), to_timestamp(0)::text, to_timestamp(0), timestamptz '1970-01-02 00:00'
SELECT set_config('TimeZone', 'Asia/Tokyo', true), id, to_timestamp(id)::text FROM modes
INSERT INTO modes VALUES (1); COMMIT AND CHAIN
