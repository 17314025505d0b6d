-- The items of IN without columns get a common type with the operand. Each other item is compared on its own.
SELECT x, x IN (0.1, 0.3), x IN (0.1), x NOT IN (0.1, 0.2, y), '0.30' IN (y, y::text) FROM (VALUES (0.1::real, 0.1), (0.3, 0.3)) v (x, y);
SELECT id FROM a WHERE id IN (1, 2.0, 2.5, k, '7', 10000000000);
SELECT id, d IN ('2024-01-02 05:00', ts), d IN ('2024-01-02 05:00', timestamp '2024-01-03') FROM a;
-- parameters: 3 | 4
SELECT id FROM a WHERE id IN ($1, $2, s);
SELECT x IN (16777217, 3), x IN (16777217, y), 9007199254740993 IN (y::float8, z) FROM (VALUES (16777216::real, 1, 9007199254740992)) v (x, y, z);
SELECT x IN ((SELECT 0.1), 0.3), x IN (0.1, NULL) FROM (VALUES (0.1::real), (0.5)) v (x);
SELECT v IN ('abc', 'x'), n IN ('1.25', '7'), n IN (1.25, 123456), c IN ('a ', 'long'), c IN ('a '::text, 'b'), v IN ('ab '::char(3), 'x')
FROM (VALUES ('ab'::varchar(2), 1.3::numeric(2, 1), 'a'::char(2))) q (v, n, c);
SELECT (SELECT x IN (y, 5) FROM (VALUES (0.1::real)) i (x)) FROM (VALUES (0.1), (0.2)) o (y);
