SET TimeZone = 'Asia/Tokyo';
CREATE TABLE rates (id int PRIMARY KEY, first_day date, local_start timestamp, expires timestamptz, code text, CHECK ('2026-01-01' BETWEEN first_day AND expires));
INSERT INTO rates VALUES (1, '2026-01-01', '2026-01-01', '2026-01-01', '2026-01-01'), (2, '2025-12-31', '2025-12-31 15:00', '2026-01-01 05:00', '2026');
CREATE VIEW opening AS SELECT id, '2026-01-01' BETWEEN first_day AND expires AS on_day, '2026-01-01' BETWEEN expires AND local_start AS on_time,
  ('2026-01-01', id) IN ((first_day, 1), (expires, 3)) AS in_rows FROM rates;
CREATE VIEW filtered AS SELECT json_agg(id) FILTER (WHERE expires = '2026-01-01')::text FROM rates;
CREATE VIEW repeated AS SELECT (SELECT count(*) FROM rates WHERE expires >= '2026-01-01') AS total, 2 * (SELECT count(*) FROM rates WHERE expires >= '2026-01-01') AS doubled
  FROM rates GROUP BY (SELECT count(*) FROM rates WHERE expires >= '2026-01-01');
TABLE opening;
-- The text and the instant have no common spelling without a time zone.
-- unsupported
CREATE VIEW coded AS SELECT '2026-01-01' BETWEEN code AND expires FROM rates;
SET TimeZone = 'America/New_York';
TABLE opening;
TABLE filtered;
TABLE repeated;
INSERT INTO rates VALUES (3, '2026-01-01', NULL, '2025-12-31 15:00+00');
-- fails
INSERT INTO rates VALUES (4, '2026-01-01', NULL, '2025-12-31 14:59+00');
