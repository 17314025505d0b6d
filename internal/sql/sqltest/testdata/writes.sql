-- These statements run in one transaction, so none may fail.
INSERT INTO a VALUES (20, 1, 1, 1.005, 'ab', true, '2024-01-02', '2024-01-02'), (21, DEFAULT, NULL, 2, 'b', NULL, NULL, NULL) RETURNING *;
INSERT INTO a (t, id) VALUES ((SELECT max(t) FROM b), (SELECT max(id) + 1 FROM a)), ('a', 30) RETURNING id, upper(t) AS name, 'x';
-- parameters: 31 | 2024-01-03
INSERT INTO a (id, d) SELECT $1, $2 RETURNING d;
WITH source AS (SELECT * FROM c WHERE f) INSERT INTO empty (n, id, k, t) SELECT row_number() OVER (ORDER BY t, d, s) / 2.0, id, k, t FROM source;
INSERT INTO a AS old (id, k) SELECT DISTINCT id + 8, id % 3 FROM b
ON CONFLICT (id) DO UPDATE SET (k, s) = (old.k + excluded.k, DEFAULT) WHERE old.f RETURNING old.id, k, s;
INSERT INTO b (k, ts, id) VALUES (0, '2024-01-01', 0), (0, '2024-01-01', 7) ON CONFLICT ON CONSTRAINT b_pkey DO NOTHING RETURNING id;
UPDATE a SET k = s, s = k WHERE id BETWEEN 2 AND 5 RETURNING k, s;
UPDATE a SET n = n - 0.005 WHERE id = 1;
UPDATE a SET n = n - 0.005 WHERE id = -2;
UPDATE a SET k = k + 1 WHERE id = 5000000000;
UPDATE a SET k = k + NULL WHERE id = 6;
UPDATE a SET k = 3 WHERE id = NULL;
UPDATE a SET k = 3 WHERE id = 7.5;
UPDATE a SET k = 3 WHERE id = 7 AND id = 8;
UPDATE a SET k = (SELECT count(*) FROM b WHERE b.id = a.id) WHERE id = 8 RETURNING k;
UPDATE a SET (k, t) = (SELECT min(k), max(t) FROM b WHERE b.s = a.s) WHERE f RETURNING id, k, t;
UPDATE a x SET n = totals.total, f = NOT f FROM totals WHERE totals.k = x.k AND x.id > 3 RETURNING x.id, x.n;
-- Several rows of b match one row of c, which is updated once.
UPDATE c SET id = c.id + 1 FROM b WHERE b.k = c.k RETURNING c.*;
UPDATE b SET k = k + 5 WHERE s = 2;
DELETE FROM b USING a WHERE a.k = b.k AND a.id = b.id RETURNING b.k, b.id;
DELETE FROM a WHERE id > 9 AND NOT EXISTS (SELECT FROM b WHERE b.k = a.k);
DELETE FROM c WHERE (t, d, s) = ('a', '2024-01-01', -1) RETURNING *;
WITH lowest AS (SELECT min(id) AS id FROM a WHERE id >= 0) DELETE FROM a WHERE id IN (TABLE lowest);
TABLE a;
TABLE b;
TABLE c;
TABLE empty;
