CREATE TABLE branch (code int, city text, details json);
INSERT INTO branch VALUES (1, 'Oslo', '{}'), (2, 'Lima', '[1]');
-- fails
SELECT code, city FROM branch GROUP BY code;
ALTER TABLE branch ADD PRIMARY KEY (code);
SELECT code, city, details, count(*) FROM branch GROUP BY code ORDER BY code;
-- fails
SELECT code, city FROM branch GROUP BY ROLLUP (code);
