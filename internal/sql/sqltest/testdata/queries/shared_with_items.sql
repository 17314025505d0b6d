-- All references to a WITH item see the same rows, even if its subqueries have several valid results.
WITH w AS (SELECT (SELECT id FROM b LIMIT 1) x) SELECT count(*) FROM (TABLE w UNION TABLE w UNION TABLE w UNION TABLE w) u;
WITH w AS (SELECT (SELECT 1 + (SELECT id FROM b ORDER BY f LIMIT 1)) x), v AS (TABLE w) SELECT count(*) FROM (TABLE v UNION TABLE v UNION TABLE v) u;
WITH w AS (SELECT ARRAY(SELECT id FROM b)::text) SELECT count(*) FROM (TABLE w UNION TABLE w UNION TABLE w) u;
WITH w AS (SELECT (SELECT string_agg(t, ',') FROM b)) SELECT count(*) FROM (TABLE w UNION TABLE w UNION TABLE w) u;
WITH w AS (WITH v AS (SELECT gen_random_uuid()) TABLE v) SELECT count(*) FROM (TABLE w UNION TABLE w) u;
WITH w AS (WITH v AS (SELECT gen_random_uuid() x) SELECT (SELECT x FROM v)) SELECT count(*) FROM (TABLE w UNION TABLE w) u;
