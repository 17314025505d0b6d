CREATE TABLE codes (id int PRIMARY KEY, short char(3), long char(5))
INSERT INTO codes VALUES (1, 'a', 'b'), (2, 'x', 'x'), (3, 'b', 'a'), (4, NULL, 'ab')
CREATE VIEW all_codes (code) AS SELECT short FROM codes UNION ALL SELECT long FROM codes
SELECT CASE WHEN id = 1 THEN short ELSE long END AS chosen, coalesce(short, long), coalesce(short, 'z '), short::bpchar FROM codes ORDER BY id
SELECT ARRAY[short, long], (ARRAY[short, long])[2], greatest(short, long), lag(short) OVER (ORDER BY id) FROM codes ORDER BY id
SELECT code, octet_length(code), length(code), code || '|', concat(code, '|'), to_json(code), code LIKE 'a__', nullif(code, 'a') FROM all_codes ORDER BY 1, 2
SELECT code::text, count(*), rank() OVER (ORDER BY code) FROM all_codes GROUP BY code ORDER BY 1
SELECT count(DISTINCT code), count(*) FILTER (WHERE code = 'a'), count(*) FILTER (WHERE code IN ('x', 'b ')) FROM all_codes
SELECT count(*) FROM all_codes AS first JOIN all_codes AS second USING (code)
SELECT count(*) FROM (SELECT short FROM codes UNION SELECT long FROM codes) AS distinct_codes
SELECT count(*) FROM (SELECT short FROM codes INTERSECT SELECT long FROM codes) AS common_codes
SELECT concat(short, '|') FROM (SELECT short FROM codes INTERSECT SELECT long FROM codes EXCEPT SELECT 'x') AS common_codes ORDER BY 1
SELECT concat(long, '|') FROM (SELECT long FROM codes EXCEPT SELECT short FROM codes) AS other_codes
SELECT concat(code, '|') FROM (SELECT short AS code FROM codes) AS first JOIN (SELECT long AS code FROM codes) AS second USING (code) ORDER BY code
SELECT concat(code, '|') FROM (SELECT short AS code FROM codes) AS first FULL JOIN (SELECT long AS code FROM codes) AS second USING (code) ORDER BY code
SELECT count(*) FROM (SELECT DISTINCT ARRAY[code, 'k'] FROM all_codes) AS pairs
SELECT id FROM codes WHERE coalesce(short, long) IN (SELECT long FROM codes) AND long = ANY (ARRAY[short, 'ab']) ORDER BY id
SELECT array_agg(coalesce(short, long) ORDER BY id), min(coalesce(short, long)), max(CASE WHEN id <> 2 THEN short END) FROM codes
CREATE TABLE copied_codes AS SELECT code::char(5) FROM all_codes
SELECT count(*) FROM copied_codes WHERE code = 'a'
SELECT '\101'::"char", '\377'::"char"::text, '\000'::"char", 'é'::"char"
CREATE TABLE nullified (code char(4), label varchar(4), note text); INSERT INTO nullified VALUES ('a', 'b ', 'c'), ('a', 'a ', 'a')
SELECT nullif(code, note), nullif(code, label), concat(nullif(label, code), '|'), nullif(note, code), code::bytea, ARRAY[code]::text, ARRAY[code]::char(3)[]::text FROM nullified ORDER BY note
SELECT ARRAY(SELECT code FROM nullified), ARRAY(SELECT code FROM nullified WHERE note = n.note), array_remove(ARRAY[code, 'b'], 'b'), array_replace(ARRAY[code], 'a', 'b '::bpchar), quote_literal(ARRAY[code]), quote_literal(code) FROM nullified n
DROP TABLE nullified
SELECT id, min(coalesce(short, long)) OVER (ORDER BY id), concat(max(short) OVER (), '|') FROM codes ORDER BY id
WITH RECURSIVE chain (code, depth) AS (SELECT short, 1 FROM codes WHERE id = 1 UNION ALL SELECT code, 2 FROM chain WHERE depth = 1) SELECT * FROM chain
CREATE TABLE mixed_codes AS SELECT code FROM all_codes; CREATE INDEX ON mixed_codes (code)
SELECT count(*) FROM mixed_codes WHERE code = 'a'
CREATE TABLE pairs (source char(3), target char(3)); INSERT INTO pairs VALUES ('USD', 'EUR'), ('EUR', 'GBP'), ('GBP', 'USD')
SELECT array_agg(DISTINCT CASE WHEN source <> 'EUR' THEN target END), array_agg(DISTINCT coalesce(source, 'USD') ORDER BY coalesce(source, 'USD') DESC), jsonb_agg(DISTINCT source) FROM pairs
SELECT mode() WITHIN GROUP (ORDER BY least(source, target)), percentile_disc(0.5) WITHIN GROUP (ORDER BY coalesce(source, 'USD')), max(ARRAY[source] || target) FROM pairs
SELECT concat(first, second) FROM (SELECT least(source, target), greatest(source, target) FROM pairs EXCEPT SELECT source, target FROM pairs) AS reversed (first, second)
SELECT source FROM pairs UNION SELECT 'JPY' EXCEPT SELECT target FROM pairs
SELECT jsonb_agg(DISTINCT short), cardinality(array_agg(DISTINCT CASE WHEN id = 1 THEN short ELSE long END)) FROM codes
WITH RECURSIVE route (last, path) AS (SELECT target, ARRAY[source, target]::bpchar[] FROM pairs WHERE source = 'USD' UNION ALL SELECT target, path || target FROM route JOIN pairs ON source = last WHERE target <> ALL (path)) SELECT path FROM route ORDER BY last
WITH RECURSIVE reached (code) AS (SELECT 'USD'::bpchar UNION SELECT target FROM reached JOIN pairs ON source = code) SELECT code FROM reached ORDER BY 1
DROP TABLE pairs
DROP VIEW all_codes; DROP TABLE codes, copied_codes, mixed_codes
