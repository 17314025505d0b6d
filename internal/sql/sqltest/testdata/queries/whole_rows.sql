-- USING in an inner join yields the column that has the common type.
SELECT x FROM (VALUES (2)) l (x) JOIN (VALUES (2.00)) r (x) USING (x);
-- The whole row of a function with one column is that column.
SELECT json_agg(e), jsonb_agg(e), count(e ->> 0), max(e::text) FROM jsonb_array_elements('[[1], {"a": 2}, null]') e;
SELECT to_json(u), to_json(u.*), count(u) OVER (), u + 1 FROM unnest(ARRAY[4, NULL]) u (x);
SELECT to_json(u), to_json(r) FROM unnest(ARRAY[4]) WITH ORDINALITY u, json_to_record('{"a": 1}') r (a int);
-- The whole row of a table has the names of its definition.
SELECT row_to_json(x) FROM documents x (key) WHERE key = 3;
SELECT json_agg(q ORDER BY k) FROM (SELECT DISTINCT k, 1 AS one FROM b) q;
