-- A subquery that GROUP BY, DISTINCT ON or ORDER BY repeats is the one of the select list.
SELECT (SELECT max(k) FROM b), count(*) FROM a GROUP BY ROLLUP ((SELECT max(k) FROM b));
SELECT count(*), 1 + (SELECT max(s) FROM b WHERE b.k = a.k) FROM a GROUP BY 1 + (SELECT max(s) FROM b WHERE b.k = a.k);
SELECT DISTINCT q.*, (SELECT count(*) FROM b WHERE b.k = q.k) FROM (SELECT k, f FROM a) q ORDER BY (SELECT count(*) FROM b WHERE b.k = q.k), k, f;
SELECT DISTINCT ON ((SELECT max(s) FROM b WHERE b.k = a.k)) id FROM a ORDER BY (SELECT max(s) FROM b WHERE b.k = a.k), id;
SELECT coalesce((SELECT t FROM a WHERE a.id = b.k), '?'), upper((SELECT t FROM a WHERE a.id = b.k)), count(*) FROM b
GROUP BY (SELECT t FROM a WHERE a.id = b.k) HAVING (SELECT t FROM a WHERE a.id = b.k) IS DISTINCT FROM 'a';
SELECT EXISTS (SELECT FROM c WHERE c.id = b.id), s IN (SELECT k FROM c), count(*) FROM b
GROUP BY EXISTS (SELECT FROM c WHERE c.id = b.id), s IN (SELECT k FROM c) HAVING EXISTS (SELECT FROM c WHERE c.id = b.id);
SELECT k, (SELECT max(s) FROM c WHERE c.k = b.k), sum((SELECT max(s) FROM c WHERE c.k = b.k)) FROM b
GROUP BY k, 1 + (SELECT max(s) FROM c WHERE c.k = b.k) HAVING (SELECT max(s) FROM c WHERE c.k = b.k) > 0;
SELECT DISTINCT (SELECT random()) = (SELECT random()) FROM a;
