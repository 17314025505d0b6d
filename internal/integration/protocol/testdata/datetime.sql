SET TimeZone = 'CET'; SELECT timestamptz '2026-07-01 10:00+00', timestamptz '2026-07-01 10:00 CET', timestamptz '2026-07-01 10:00+00' AT TIME ZONE 'CET'
SELECT set_config('TimeZone', '-5', false)
SELECT timestamptz '2026-07-01 10:00+00'
SET TIME ZONE 'etc/utc'; SELECT timestamptz '2013-06-01 12:00 MSK', timestamptz '2015-06-01 12:00 MSK'
CREATE TABLE instants (id int PRIMARY KEY, created timestamptz, day date)
INSERT INTO instants VALUES (1, '2022-12-04 12:00+00', '2024-01-02'), (2, '2022-11-15 06:30+00', '2024-02-01')
SELECT created AT TIME ZONE 'America/Ciudad_Juarez' FROM instants ORDER BY id
SET TIME ZONE 'UTC'; PREPARE literals AS SELECT extract(epoch FROM timestamptz '1970-01-02 00:00'), date '01/02/2024', '1970-01-02'::text::timestamptz
PREPARE filtered AS SELECT id FROM instants WHERE created >= '2022-12-04 12:30' OR day = '02/01/2024'
SET TIME ZONE 'Asia/Tokyo'; SET DateStyle = DMY
EXECUTE literals
EXECUTE filtered
SELECT id FROM instants WHERE day = '02/01/2024'
SELECT date '13/01/2024', date '01.02.03', timestamp '5-6-2024 10:00', date '2024-03-04', date '240304', '{1/2/2024}'::date[], date 'Jan 2 03'
SELECT date '01/13/2024'
SELECT id FROM instants WHERE id = 0 AND day = '01/13/2024'
COPY instants (id, day) FROM STDIN <<< "3\t25/12/2024\n4\t03/04/2024\n"
CREATE TABLE due (id int PRIMARY KEY, day date DEFAULT '13/01/2024' CHECK (day < '02/03/2024'))
CREATE VIEW later_instants AS SELECT id FROM instants WHERE day > '01/04/2024'
ALTER TABLE instants ADD settled date DEFAULT '01/02/2024', ADD closed date NOT NULL DEFAULT '13/02/2024'
SELECT date '24 1 Feb'
SET DateStyle = ISO; SHOW DateStyle
SET DateStyle = 'ISO, YMD'; SELECT date '01.02.03', date '03-Jan-02', date '2 Jan 2024'
SET DateStyle = 'DMY, MDY'
RESET DateStyle; INSERT INTO due (id) VALUES (1); INSERT INTO due VALUES (2, '2024-02-20'); SELECT * FROM due ORDER BY id
SELECT * FROM later_instants ORDER BY id
SELECT day, settled, closed FROM instants ORDER BY id
SELECT to_timestamp('2025-11-28 14:30', 'YYYY-MM-DD"T"HH24:MI'), to_number('12.50-', '99.99 S')
SELECT to_char(date '2025-03-04', '"a \"day\" "YYYY'), to_char(25::numeric, 'FM99.')
