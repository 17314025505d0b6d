-- USING in an inner join yields the column that has the common type.
SELECT x FROM (VALUES (2)) l (x) JOIN (VALUES (2.00)) r (x) USING (x);
-- The whole row of a function with one column is that column.
SELECT json_agg(e), jsonb_agg(e), count(e ->> 0), max(e::text) FROM jsonb_array_elements('[[1], {"a": 2}, null]') e;
SELECT to_json(u), to_json(u.*), count(u) OVER (), u + 1 FROM unnest(ARRAY[4, NULL]) u (x);
SELECT to_json(u), to_json(r) FROM unnest(ARRAY[4]) WITH ORDINALITY u, json_to_record('{"a": 1}') r (a int);
-- The whole row of a table has the names of its definition.
SELECT row_to_json(x) FROM documents x (key) WHERE key = 3;
SELECT json_agg(q ORDER BY k) FROM (SELECT DISTINCT k, 1 AS one FROM b) q;
-- A row that an outer join does not match is NULL.
SELECT a.id, json_agg(b ORDER BY b.k, b.ts), jsonb_agg(b ORDER BY b.k, b.ts), json_agg(b ORDER BY b.k, b.ts) FILTER (WHERE b.id IS NOT NULL) FROM a LEFT JOIN b ON b.id = a.id GROUP BY a.id;
SELECT json_agg(x ORDER BY a.id), json_agg(x ORDER BY a.id DESC) FROM a LEFT JOIN a x ON x.id = a.id AND a.id % 3 = 0;
SELECT to_json(a), to_jsonb(c), row_to_json(c.*) FROM a FULL JOIN c ON c.id = a.id + 5;
SELECT a.id, to_json(q) FROM a LEFT JOIN LATERAL (SELECT s FROM b WHERE b.id = a.id ORDER BY s DESC LIMIT 1) q ON true;
SELECT count(q), count(DISTINCT q) FROM (SELECT s FROM b) q RIGHT JOIN a ON q.s IS NOT DISTINCT FROM a.s;
SELECT a.id, to_jsonb(totals) FROM a LEFT JOIN totals USING (k);
