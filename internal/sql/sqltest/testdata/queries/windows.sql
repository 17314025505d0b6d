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
SELECT id, r FROM (SELECT id, row_number() OVER (PARTITION BY f ORDER BY ts DESC, id) AS r FROM a) x WHERE r = 1;
SELECT id, r FROM (SELECT id, row_number() OVER (ORDER BY t NULLS FIRST, id DESC) AS r FROM a) x WHERE 5 > r AND r >= 2;
SELECT * FROM (SELECT k, s, rank() OVER w AS r, dense_rank() OVER w AS dense FROM b WINDOW w AS (PARTITION BY k % 2, f ORDER BY s DESC NULLS LAST)) x WHERE r <= 2;
SELECT * FROM (SELECT s, dense_rank() OVER (PARTITION BY f ORDER BY s) AS r FROM b) x WHERE r <= 2;
SELECT * FROM (SELECT id, row_number() OVER w AS r, lead(id) OVER w, cume_dist() OVER w FROM a WINDOW w AS (PARTITION BY f ORDER BY id)) x WHERE r = 2;
SELECT * FROM (SELECT n, rank() OVER (PARTITION BY f ORDER BY n / 7) AS r FROM b) x WHERE r <> 1 AND r < 4.5;
SELECT count(*) FROM (SELECT rank() OVER (ORDER BY s) AS r FROM b) x WHERE r <= -1;
SELECT count(*) FROM (SELECT rank() OVER (ORDER BY s) AS r FROM b) x WHERE r <= 9223372036854775807;
