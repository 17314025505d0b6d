SELECT id, row_number() OVER w, lag(n) OVER w, lead(n, 2, 0) OVER w, sum(n) OVER w, ntile(3) OVER w, count(*) OVER () FROM a WINDOW w AS (ORDER BY id);
SELECT id, rank() OVER (p ORDER BY s DESC), percent_rank() OVER (p ORDER BY s), avg(id) OVER p FROM b WINDOW p AS (PARTITION BY k);
SELECT id, sum(k) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), last_value(t) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING),
       nth_value(id, 2) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING), min(id) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM a;
SELECT id, count(*) OVER (ORDER BY ts RANGE '1 day' PRECEDING), count(*) OVER (ORDER BY d DESC RANGE BETWEEN CURRENT ROW AND '36 hours' FOLLOWING),
       count(*) OVER (ORDER BY n RANGE 0.5 PRECEDING) FROM a;
SELECT k, sum(n), sum(sum(n)) OVER (ORDER BY k), rank() OVER (ORDER BY count(*)) FROM b GROUP BY k;
SELECT * FROM (SELECT k, id, row_number() OVER (PARTITION BY k ORDER BY ts DESC, id) AS position FROM b) x WHERE position <= 2 AND k > 1 AND id > 0;
SELECT DISTINCT count(*) OVER (PARTITION BY k) FROM b ORDER BY count(*) OVER (PARTITION BY k);
SELECT id FROM a ORDER BY row_number() OVER (ORDER BY id DESC) LIMIT 3;
SELECT id, sum((SELECT count(*) FROM b WHERE b.k = a.k)) OVER (ORDER BY id) FROM a;
-- parameters: 2 | 1 day
SELECT id, count(*) OVER (ORDER BY id ROWS $1 PRECEDING), count(*) OVER (ORDER BY ts RANGE $2 PRECEDING) FROM a;
