CREATE TABLE consent (id int PRIMARY KEY, by_mail bool, by_phone bool, is_reachable bool DEFAULT ((true OR NULL) IS NULL) NOT NULL, CHECK ((by_mail OR by_phone) IS NOT DISTINCT FROM is_reachable));
-- fails
INSERT INTO consent VALUES (1, true, false, false);
INSERT INTO consent VALUES (2, false, false, DEFAULT) RETURNING *;
ALTER TABLE consent ADD CHECK ((id = 2 OR id = 3) IS TRUE), ADD score int DEFAULT - (2 + 3) /* ) */ NOT NULL;
-- fails
INSERT INTO consent VALUES (4, true, true, true);
CREATE VIEW zoned_consent AS SELECT id, timestamptz '2026-03-01 12:00' AT TIME ZONE ('{"zone": "Asia/Tokyo"}'::jsonb ->> 'zone') AS local_time, (by_mail AND NULL) IS NULL AS is_open, score FROM consent;
TABLE zoned_consent;
CREATE RECURSIVE VIEW countdown (n) AS VALUES (3) UNION ALL SELECT n - 1 FROM countdown WHERE (n = 3 OR n = 2) IS TRUE;
SELECT * FROM countdown ORDER BY n;
CREATE TABLE periods (s date, e date, CHECK ((ROW(s, e) OVERLAPS (date '2026-01-01', date '2026-02-01')) IS NOT TRUE));
-- fails
INSERT INTO periods VALUES ('2026-01-15', '2026-03-01');
