-- All references to a WITH item see the same rows, even if its subqueries have several valid results.
WITH w AS (SELECT (SELECT id FROM b LIMIT 1) x) SELECT count(*) FROM (TABLE w UNION TABLE w UNION TABLE w UNION TABLE w) u;
WITH w AS (SELECT (SELECT 1 + (SELECT id FROM b ORDER BY f LIMIT 1)) x), v AS (TABLE w) SELECT count(*) FROM (TABLE v UNION TABLE v UNION TABLE v) u;
WITH w AS (SELECT ARRAY(SELECT id FROM b)::text) SELECT count(*) FROM (TABLE w UNION TABLE w UNION TABLE w) u;
WITH w AS (SELECT (SELECT string_agg(t, ',') FROM b)) SELECT count(*) FROM (TABLE w UNION TABLE w UNION TABLE w) u;
WITH w AS (WITH v AS (SELECT gen_random_uuid()) TABLE v) SELECT count(*) FROM (TABLE w UNION TABLE w) u;
WITH w AS (WITH v AS (SELECT gen_random_uuid() x) SELECT (SELECT x FROM v)) SELECT count(*) FROM (TABLE w UNION TABLE w) u;
-- These items are not stored, so the filters of their references precede the division.
WITH a AS (SELECT id, (SELECT k FROM b ORDER BY k DESC LIMIT 1) / id AS share FROM a) SELECT * FROM a WHERE id = 1;
WITH w AS NOT MATERIALIZED (SELECT id, (SELECT k FROM b ORDER BY k DESC LIMIT 1) / id AS share FROM a) SELECT * FROM w WHERE id = 1 UNION ALL SELECT * FROM w WHERE id = 2;
WITH w AS NOT MATERIALIZED (SELECT id, string_agg((6 / id)::text, ',') FROM a GROUP BY id) SELECT * FROM w WHERE id = 1 UNION ALL SELECT * FROM w WHERE id = 2;
WITH ids AS (SELECT id FROM a), a AS (SELECT id, (SELECT k FROM b ORDER BY k DESC LIMIT 1) / id AS share FROM a) SELECT * FROM a JOIN ids USING (id) WHERE id = 1;
