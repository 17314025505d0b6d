SELECT 1, 2147483648, -2147483648, 9223372036854775808, 1.50, 1e3, 'x', NULL, true;
SELECT id, a.k, public.a.s, id + 1, id::text, 1::text, abs(id), CASE WHEN f THEN 1 ELSE id END, CASE WHEN f THEN 1 END, coalesce(k, 0), nullif(id, 1),
       greatest(id, k), ARRAY[id], (ARRAY[id])[1], (SELECT 1 AS one), EXISTS (SELECT), ARRAY(SELECT 1), t COLLATE "C", (id)::int::int8 FROM a;
SELECT current_date - current_date, localtimestamp(0) - localtimestamp(0), current_timestamp = now();
SELECT f IS TRUE, f IS NOT TRUE, f IS FALSE, f IS NOT FALSE, f IS UNKNOWN, f IS NOT UNKNOWN, NOT f FROM a;
SELECT id FROM a WHERE id BETWEEN SYMMETRIC 7 AND 3 OR k NOT BETWEEN SYMMETRIC 6 AND 1;
SELECT (k, s) IS NULL, (k, s) IS NOT NULL, (k, s) IS DISTINCT FROM (1, NULL), (k, s) <> (1, 2), (k, s, n) >= (4, 1, 0.5) FROM a;
SELECT id FROM b WHERE (k, id) IN ((0, 0), (3, 1), (NULL, 2), (1, 2));
SELECT id, (k, s) NOT IN ((0, -1), (5, NULL)) FROM a;
SELECT t LIKE 'a%', t NOT ILIKE 'A_', t SIMILAR TO '(a|b)+', t ~ '^a', t LIKE 'a#%' ESCAPE '#', t LIKE ANY (ARRAY['b%', '_b']) FROM a;
SELECT 1 OPERATOR(pg_catalog.+) 2, pg_catalog.lower('A'), '1'::pg_catalog.int4, 'abcdef'::varchar(3), 1.256::numeric(5,2), 'a'::char(3), CAST('1' AS double precision);
SELECT interval '3' day, interval '-2' hour, '1.23456 seconds'::interval(2), timestamp '2024-01-01 10:00' AT TIME ZONE 'Asia/Tokyo';
SELECT extract(epoch FROM ts), substring(t FROM 2), trim(LEADING 'a' FROM t), position('b' IN t), date(ts) FROM a;
SELECT (ARRAY[1, 2, 3])[2:], (ARRAY[1, 2, 3])[:2], (ARRAY[1, 2, 3])[4], ARRAY[]::int[], ('{"a": [5]}'::jsonb)['a'][0];
SELECT CASE WHEN k <> 0 THEN 10 / k END, CASE k WHEN 0 THEN 'zero' WHEN 1 THEN 'one' ELSE t END FROM a;
SELECT * FROM (SELECT 12 / k AS ratio FROM a WHERE k <> 0) r WHERE ratio > 2;
-- A volatile CASE operand is evaluated once, so some branch always matches.
SELECT count(CASE floor(random() * 2) WHEN 0 THEN 1 WHEN 1 THEN 1 END) FROM b;
SELECT count(*) FROM (SELECT random() AS x FROM b) r WHERE x = x;
SELECT count(DISTINCT x) FROM (SELECT random() AS x FROM b) r;
SELECT FROM a WHERE id < 0;
SELECT DISTINCT 'x', NULL FROM a;
TABLE c;
-- parameters: 3 | ab | 2024-01-02 | 2
SELECT id, $2 FROM a WHERE id > $1 AND t <> $2 AND d >= $3 ORDER BY id LIMIT $4;
-- parameters: {1,3,NULL,3}
SELECT id FROM a WHERE id = ANY ($1);
-- parameters: NULL
SELECT id FROM a WHERE $1::int IS NULL OR id = $1;
-- parameters: 1 | 2 | 3
SELECT $1 + 1, coalesce($2, k), 0 - $3 FROM a;
-- parameters: 5
SELECT $1 UNION SELECT k FROM a;
-- parameters: x | y
-- fails
SELECT $2;
SELECT id, (id / 3.0)::numeric(5,1), (n / 0.4)::int, round(n / nullif(s, 0), 3), n::numeric(4,0), n::numeric(9,4), n::bigint, id::text, nullif(n, 1), least(id, 3), greatest(k, id) FROM b;
SELECT id, n FROM b WHERE id > (SELECT avg(id) FROM b) OR 1.499 >= n OR k = 2.5 OR s <> 1.5 AND k < -0.5;
SELECT b.t || '/' || c.t, b.t > c.t FROM b JOIN c USING (k);
SELECT substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#'), substring('foobar' FROM '2' FOR '3'), substring('foobar', '2', 3);
