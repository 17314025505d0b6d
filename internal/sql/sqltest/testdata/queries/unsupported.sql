-- unsupported
SELECT a FROM a;
-- unsupported
SELECT ROW(1, 2);
-- unsupported
SELECT * FROM ts_debug('x');
-- unsupported
SELECT B'01';
-- unsupported
SELECT '1.2.3.4'::cidr;
-- unsupported
SELECT t COLLATE "en_US" FROM a;
-- unsupported
SELECT ARRAY[ARRAY[1]];
-- unsupported
SELECT interval '1:30' hour to minute;
-- unsupported
SELECT xmlelement(name x);
-- unsupported
SELECT * FROM a ORDER BY id USING <;
-- unsupported
SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(1, 3));
-- unsupported
SELECT * FROM (WITH x AS (DELETE FROM a RETURNING id) SELECT * FROM x) y;
-- unsupported
UPDATE a SET k = b.k FROM b WHERE a.id = b.id RETURNING b.s;
-- unsupported
DELETE FROM totals;
-- unsupported
MERGE INTO a USING b ON a.id = b.id WHEN MATCHED THEN DELETE;
