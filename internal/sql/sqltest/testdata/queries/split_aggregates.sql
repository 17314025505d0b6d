-- A variance beside a DISTINCT aggregate is merged twice.
SELECT stddev(n), variance(id), var_pop(s), round(variance(n::float8)::numeric, 6), avg(n), count(DISTINCT k) FROM b;
SELECT f, stddev(id), round(stddev_pop(n::float8)::numeric, 6), count(DISTINCT s), sum(id) FROM b GROUP BY f;
SELECT b.f, variance(a.n), count(DISTINCT b.s) FROM a JOIN b USING (k) GROUP BY 1;
-- All states of an aggregate see one value of a volatile argument or filter.
SELECT avg(1000) FILTER (WHERE random() < 0.5) = 1000, avg(CASE WHEN random() < 0.5 THEN 1000 END) = 1000, stddev(1000) FILTER (WHERE random() < 0.5) = 0 FROM a, b, c;
SELECT bool_and(mean = 1000) FROM (SELECT avg(1000) FILTER (WHERE random() < 0.5) AS mean FROM b, a, c GROUP BY ROLLUP (b.k)) q;
SELECT sum(random()) = sum(random()), sum(DISTINCT random()) = sum(DISTINCT random()), array_agg(DISTINCT 1) FILTER (WHERE random() < 0.5) FROM b, a;
SELECT sum(1 / (id - id) + random()) FILTER (WHERE random() < 0) FROM b;
SELECT mode() WITHIN GROUP (ORDER BY CASE WHEN random() < 0.6 THEN 1 ELSE 2 + floor(random() * 100) END) FROM a, b, c;
SELECT x = ARRAY(SELECT unnest(x) ORDER BY 1) FROM (SELECT array_agg(random() ORDER BY random()) x FROM b) q;
SELECT bool_and(key = value) FROM json_each_text((SELECT json_object_agg(i, i ORDER BY random()) FILTER (WHERE random() < 0.5) FROM generate_series(1, 200) i));
SELECT bool_and(key = value) FROM (SELECT json_object_agg(i, i) FILTER (WHERE random() < 0.5) OVER () o FROM generate_series(1, 60) i) q, json_each_text(o);
