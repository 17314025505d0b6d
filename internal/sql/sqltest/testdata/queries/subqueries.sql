SELECT id FROM a WHERE k NOT IN (SELECT s FROM b);
SELECT id FROM a WHERE k NOT IN (SELECT s FROM b WHERE s IS NOT NULL);
SELECT id FROM a WHERE k NOT IN (SELECT k FROM empty);
SELECT id, k IN (SELECT s FROM b), k NOT IN (SELECT id FROM b WHERE b.s = a.s), k IN (SELECT k FROM empty) FROM a;
SELECT id FROM a WHERE (k, s) NOT IN (SELECT k, s FROM b WHERE id > 4);
SELECT id FROM a WHERE (k, s) < ALL (SELECT k, s FROM b WHERE k > 2);
SELECT id FROM a WHERE (k, s) = (SELECT k, s FROM c WHERE id = 5);
SELECT id, (SELECT count(*) FROM b WHERE b.id = a.id), (SELECT coalesce(sum(n), -1) FROM b WHERE b.k = a.k HAVING count(*) > 4) FROM a;
SELECT id, (SELECT t FROM a inner_a WHERE inner_a.id = b.k) FROM b;
SELECT id, ARRAY(SELECT id FROM b WHERE b.k = a.k ORDER BY id DESC), ARRAY(SELECT id FROM empty), ARRAY(SELECT s FROM c ORDER BY s) FROM a;
SELECT id, (SELECT max(id) FROM b WHERE b.k < a.k) FROM a ORDER BY id DESC LIMIT 5;
SELECT id, (SELECT a.id + a.k), (SELECT a.id WHERE a.f), (SELECT (SELECT a.s FROM c WHERE c.id = 5) FROM b LIMIT 1) FROM a;
SELECT k, (SELECT count(*) FROM b WHERE b.k = a.k) FROM a GROUP BY k;
SELECT k + 1 IN (SELECT id FROM b), sum(s) IN (SELECT id FROM c) FROM a GROUP BY k + 1;
SELECT k, (SELECT max(a.id) + count(*) FROM c) FROM a GROUP BY k;
SELECT (SELECT count(a.id)) FROM a;
SELECT k FROM a GROUP BY k HAVING EXISTS (SELECT FROM b WHERE b.id = min(a.id));
SELECT sum((SELECT count(*) FROM b WHERE b.k = a.k)) FROM a;
SELECT (SELECT min(s) FROM b WHERE b.k = a.k) AS lowest, count(*) FROM a GROUP BY 1 ORDER BY lowest;
SELECT id FROM a ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k), id;
SELECT id FROM a ORDER BY id LIMIT (SELECT count(*) FROM c WHERE f) OFFSET (SELECT 1);
SELECT id, (SELECT count(*) FROM (SELECT FROM b LIMIT (SELECT count(*) FROM c WHERE c.k = a.k)) x) FROM a;
SELECT * FROM (VALUES (1, (SELECT max(id) FROM a)), (2, NULL)) v;
SELECT id, (SELECT max(x) FROM (VALUES (a.k), ((SELECT min(id) FROM b WHERE b.k = a.k))) v (x)) FROM a;
SELECT * FROM (SELECT id, EXISTS (SELECT FROM b WHERE b.id = a.id) AS found FROM a) x WHERE found;
SELECT id FROM b WHERE k IN (SELECT id FROM a WHERE f);
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.id = a.id AND NOT EXISTS (SELECT FROM c WHERE c.k = b.k AND c.s = a.s));
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM empty WHERE empty.id = a.id);
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k OFFSET 4);
-- fails
SELECT (SELECT id FROM a);
-- fails
SELECT (SELECT id FROM b WHERE b.k = a.k) FROM a;
SELECT id, CASE WHEN (SELECT count(*) FROM c WHERE c.k = a.k) = 1 THEN (SELECT t FROM c WHERE c.k = a.k) END, coalesce(id, (SELECT id FROM b)) FROM a;
SELECT coalesce((SELECT n FROM b WHERE b.id = a.id AND b.k = a.k), (SELECT n FROM empty), (SELECT n FROM c WHERE id = 5)) FROM a;
-- fails
SELECT coalesce(k, (SELECT id FROM b WHERE b.id <> a.id)) FROM a;
