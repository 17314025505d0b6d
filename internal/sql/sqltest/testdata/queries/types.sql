-- Types whose stored form differs from the value that comparisons see.
SELECT id FROM documents ORDER BY body, id;
SELECT id FROM documents ORDER BY body DESC, id LIMIT 4;
SELECT x.id, y.id, x.body < y.body, x.body IS DISTINCT FROM y.body FROM documents x, documents y;
SELECT x.id, y.id FROM documents x JOIN documents y USING (body);
SELECT id, body > '9', body IN ('1', '[2.0]'), nullif(body, '1.00'), body IN (SELECT body FROM documents WHERE id = 17) FROM documents;
SELECT jsonb_typeof(body), min(id), count(*) FROM documents GROUP BY body HAVING body <> '10';
SELECT count(*) FROM documents GROUP BY ROLLUP (body, code);
SELECT count(DISTINCT body), array_agg(id ORDER BY body, id) FROM documents;
SELECT count(*) FROM (SELECT DISTINCT body, body FROM documents UNION SELECT '9.0', '9') x;
SELECT DISTINCT ON (body) id FROM documents ORDER BY body, id DESC;
SELECT id, rank() OVER (ORDER BY body), count(*) OVER (PARTITION BY body) FROM documents;
SELECT id, (SELECT count(*) FROM documents y WHERE y.body = x.body) FROM documents x;
-- unsupported
SELECT body FROM documents EXCEPT SELECT '1';
SELECT greatest(body, '9.5'), least(body, '[]') FROM documents;
-- unsupported
SELECT array_position(ARRAY[body], '1') FROM documents;
-- unsupported
SELECT body = ANY (ARRAY[body]) FROM documents;
-- unsupported
SELECT ARRAY[body] FROM documents ORDER BY 1;
-- unsupported
SELECT array_agg(DISTINCT body) FROM documents;
SELECT code, code LIKE 'a', code LIKE 'a___', code NOT ILIKE '% ', code ~ 'a$', code SIMILAR TO 'a *', code LIKE ANY (ARRAY['a', 'ab %']),
       octet_length(code), length(code), code || '|', concat(code, '|'), code = 'a', code::text LIKE 'a' FROM documents;
SELECT min(code), max(code) FROM documents;
SELECT coalesce(code, 'x') LIKE 'x' FROM documents;
SELECT ts AT TIME ZONE 'america/port-au-prince', ts AT TIME ZONE 'EST5EDT', ts AT TIME ZONE 'Etc/GMT+5', ts AT TIME ZONE 'UTC+3' FROM a;
SELECT json_agg(t ORDER BY id), jsonb_agg(n ORDER BY id DESC) FILTER (WHERE f), json_agg(DISTINCT k), jsonb_agg(ts ORDER BY id) FROM a;
SELECT json_object_agg(id, code ORDER BY id), jsonb_object_agg(id, body), (SELECT json_agg(id) FROM empty) FROM documents;
SELECT id, jsonb_agg(s) OVER (ORDER BY id ROWS 1 PRECEDING) FROM a;
SELECT id, element.* FROM documents, jsonb_array_elements(body) WITH ORDINALITY element WHERE id BETWEEN 9 AND 13;
SELECT json_array_elements_text(' [ "a\n", null , {"b" : [1, 2]} ] '), jsonb_object_keys('{"bb": 1, "c\"": {"d": 2}}');
SELECT * FROM regexp_split_to_table('a, b,c', ', *') x, string_to_table('1-2', '-', '2');
SELECT ' { "a" : [ ] , "b\\" : [ { } , -1.5e2,true ,null] ,"a":"\u00e9" } '::jsonb;
-- fails
SELECT jsonb_array_elements('{}');
-- fails
SELECT jsonb_object_agg(t, id) FROM a;
SELECT jsonb_build_object('bb', n, 'a"', ts, id, body, 'bb', t, 'c', NULL), jsonb_build_object('b', 1e20::float8, 'a', ARRAY[id, 2]) FROM a JOIN documents USING (id);
SELECT to_json(a), row_to_json(a.*), to_jsonb(a), (SELECT jsonb_agg(x ORDER BY id) FROM (SELECT id, body FROM documents WHERE id < a.k) x) FROM a;
SELECT k, count(DISTINCT (s, f)), count((t, n)), count(DISTINCT (n * 1.0, t, 'x')) FROM b GROUP BY k;
SELECT to_json(b) FROM a LEFT JOIN b USING (id);
