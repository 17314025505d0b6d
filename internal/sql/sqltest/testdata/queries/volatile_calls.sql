-- Each volatile call is evaluated for each row.
SELECT count(DISTINCT r) = count(*), bool_or(r = other) FROM (SELECT unnest(ARRAY[random()]) r, unnest(ARRAY[random()]) other FROM a) q;
SELECT bool_or(x = y) FROM (SELECT random() x, random() y FROM a ORDER BY x, y) q;
SELECT bool_or(x = y) FROM (SELECT random() x, random() y FROM a GROUP BY 1, 2) q;
SELECT bool_or(x = y) FROM (SELECT max(random()) OVER () x, max(random()) OVER () y FROM a) q;
