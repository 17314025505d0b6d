CREATE TABLE mandates (last_day date PRIMARY KEY, renewal timestamp);
INSERT INTO mandates VALUES ('5874897-12-31', '294276-12-31 23:59:59.999999'), ('infinity', 'infinity'), ('4714-11-24 BC', '4714-11-24 BC'), ('2020-01-01', NULL);
SELECT last_day FROM mandates WHERE last_day > timestamp '2020-01-01 12:00' ORDER BY 1;
SELECT last_day, last_day > renewal, last_day = renewal, last_day < timestamp 'infinity' FROM mandates ORDER BY 1;
SELECT last_day FROM mandates WHERE renewal < date '5874897-12-31' ORDER BY 1;
SELECT a.last_day FROM mandates a JOIN mandates b ON a.last_day = b.renewal ORDER BY 1;
SET TimeZone = 'Asia/Tokyo';
SELECT last_day, last_day < timestamptz '2020-06-01', last_day > timestamptz '-infinity', renewal < timestamptz '2020-06-01' FROM mandates ORDER BY 1;
SET TimeZone = 'America/New_York';
SELECT last_day, renewal > timestamptz '2020-06-01', renewal < timestamptz 'infinity' FROM mandates ORDER BY 1;
-- fails
SELECT last_day::timestamp > renewal FROM mandates;
