SET TimeZone = 'CET'; SELECT timestamptz '2026-07-01 10:00+00', timestamptz '2026-07-01 10:00 CET', timestamptz '2026-07-01 10:00+00' AT TIME ZONE 'CET'
SET TimeZone = 'MET'; SELECT timestamptz '2026-07-01 10:00+00', timestamptz '2026-07-01 10:00 MET'
SELECT set_config('TimeZone', '-5', false)
SELECT timestamptz '2026-07-01 10:00+00'
SET TIME ZONE 5.5; SELECT timestamptz '2026-07-01 10:00+00'
SET TIME ZONE 'etc/utc'; SELECT timestamptz '2013-06-01 12:00 MSK', timestamptz '2015-06-01 12:00 MSK', timestamptz '1975-06-01 12:00 SGT'
CREATE TABLE instants (id int PRIMARY KEY, created timestamptz, fee numeric, note text)
INSERT INTO instants VALUES (1, '2022-12-04 12:00+00'), (2, '2022-11-15 06:30+00')
SELECT created AT TIME ZONE 'America/Ciudad_Juarez' FROM instants ORDER BY id
SELECT to_timestamp('2025-11-28 14:30', 'YYYY-MM-DD"T"HH24:MI'), to_number('12.50-', '99.99 S')
SELECT to_char(date '2025-03-04', '"a \"day\" "YYYY'), to_char(25::numeric, 'FM99.')
SELECT to_timestamp('2024-03-05 14:07', 'YYYY-MM-DD HH24:MM')
SELECT to_date('2024-03-05 100', 'YYYY-MM-DD DDD'), to_date('2024  03', 'FXYYYY MM')
SELECT regexp_replace('abc', 'b*', 'X', 'g'), regexp_count('abc', 'b*'), regexp_match('abc', '(a|ab)(c|bcd)?'), 'É' ~* 'é'
SELECT round((1 - 1e-400) ^ 1e400, 4), 1.05::float8 ^ 30, acos(0.99999)
SELECT to_json('pg_class'::regclass), concat('pg_class'::regclass), ARRAY['pg_class'::regclass]::text
COPY instants (id, created) FROM STDIN (FORMAT csv) <<< "3,2024-03-05-14:30:00\n"
COPY instants (id, fee) FROM STDIN (FORMAT csv, NULL 0.00) <<< "4,0.00\n5,1.50\n"
COPY instants (id, fee) FROM STDIN (FORMAT csv, NULL 99999999999) <<< "6,99999999999\n"
COPY instants (id, note) FROM STDIN (FORMAT csv, NULL *) <<< "7,*\n8,\n"
COPY instants (id, note) FROM STDIN (ENCODING 'LATIN2') <<< "9\t\x9a\xb9\n"
COPY instants (id, note) FROM STDIN (ENCODING 'WIN1252') <<< "10\t\x80\n11\t\x81\n"
COPY (SELECT id, fee, note FROM instants ORDER BY id) TO STDOUT (FORMAT csv, NULL 0.00)
PREPARE unrounded (numeric(12, 2), timestamp(0), char) AS SELECT $1, $2, $3
EXECUTE unrounded (1.2345, '2024-01-01 10:00:00.6', 'EUR')
DROP TABLE instants
CREATE TABLE marks (mark text)
COPY marks FROM STDIN (FORMAT csv) <<< "a\n\\."
SELECT mark FROM marks ORDER BY 1
DROP TABLE marks
