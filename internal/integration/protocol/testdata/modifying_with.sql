CREATE TABLE with_accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0), code char(3) DEFAULT 'a')
CREATE TABLE with_entries (id serial PRIMARY KEY, account_id int REFERENCES with_accounts, amount bigint)
INSERT INTO with_accounts VALUES (1, 100), (2, 100), (3, 100), (4, 100)
WITH debit AS (UPDATE with_accounts SET balance = balance - 10 WHERE id = 1 RETURNING id, -10 AS amount), credit AS (UPDATE with_accounts SET balance = balance + 10 WHERE id = 2 RETURNING id, 10) INSERT INTO with_entries (account_id, amount) SELECT * FROM debit UNION ALL SELECT * FROM credit RETURNING account_id, amount
WITH changed AS (UPDATE with_accounts SET balance = 0 WHERE id > 2 RETURNING *) SELECT a.balance, c.balance, c.code = 'a' FROM with_accounts a JOIN changed c USING (id) ORDER BY id
WITH unread AS (UPDATE with_accounts SET balance = balance + 1 WHERE id = 3) SELECT sum(balance) FROM with_accounts
WITH unread AS (UPDATE with_accounts SET balance = balance + 1 RETURNING id) SELECT * FROM unread LIMIT 0
WITH unread AS (UPDATE with_accounts SET balance = 500 WHERE id = 3) UPDATE with_accounts SET balance = 7 WHERE id = 3
WITH first AS (UPDATE with_accounts SET balance = 8 WHERE id = 4 RETURNING id) DELETE FROM with_accounts WHERE id IN (SELECT id FROM first)
WITH added AS (INSERT INTO with_accounts VALUES (5, 5) RETURNING id) UPDATE with_accounts SET balance = 6 WHERE id = 5 AND EXISTS (SELECT FROM added)
WITH added AS (INSERT INTO with_accounts VALUES (6, 5) RETURNING id) INSERT INTO with_accounts SELECT id, 1 FROM added ON CONFLICT (id) DO UPDATE SET balance = 2
WITH parent AS (INSERT INTO with_accounts VALUES (7, 0)) INSERT INTO with_entries VALUES (100, 7, 0)
WITH child AS (DELETE FROM with_entries WHERE account_id = 7) DELETE FROM with_accounts WHERE id = 7
WITH child AS (INSERT INTO with_entries VALUES (101, 8, 0)) DELETE FROM with_accounts WHERE false
WITH failing AS (UPDATE with_accounts SET balance = -1 WHERE id = 1) DELETE FROM with_entries
WITH moved (a, b) AS (DELETE FROM with_entries RETURNING account_id, amount), totals AS (SELECT a, sum(b) AS b FROM moved GROUP BY a) UPDATE with_accounts SET balance = balance - b FROM totals WHERE id = a
WITH job AS (SELECT id FROM with_accounts ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED), taken AS (UPDATE with_accounts a SET code = 'b' FROM job WHERE a.id = job.id RETURNING a.id) SELECT * FROM taken JOIN job USING (id) ORDER BY 1
WITH RECURSIVE numbers (n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM numbers WHERE n < 12), added AS (INSERT INTO with_accounts SELECT n, n FROM numbers RETURNING id) SELECT sum(id) FROM added
WITH with_accounts AS (DELETE FROM with_accounts WHERE id = 12 RETURNING id) SELECT * FROM with_accounts
PREPARE with_parameters AS WITH changed AS (UPDATE with_accounts SET balance = $2 WHERE id = $1 RETURNING id, now() AS at) SELECT id + $3, at = now() FROM changed
EXECUTE with_parameters (10, 11, 12)
DEALLOCATE with_parameters
pipeline: UPDATE with_accounts SET balance = balance + 1 WHERE id = 1; WITH copied AS (INSERT INTO with_entries SELECT 200, id, balance FROM with_accounts WHERE id = 1) INSERT INTO with_accounts VALUES (20, 20)
COPY (WITH removed AS (DELETE FROM with_accounts WHERE id = 20 RETURNING id) SELECT * FROM removed) TO STDOUT
WITH silent AS (DELETE FROM with_entries) SELECT * FROM silent
SELECT * FROM (WITH inner_item AS (DELETE FROM with_entries RETURNING id) SELECT * FROM inner_item) q
CREATE VIEW with_view AS WITH removed AS (DELETE FROM with_entries RETURNING id) SELECT * FROM removed
BEGIN; DECLARE c CURSOR FOR WITH removed AS (DELETE FROM with_entries RETURNING id) SELECT * FROM removed
ROLLBACK
SELECT * FROM with_accounts ORDER BY id
SELECT * FROM with_entries ORDER BY id
DROP TABLE with_accounts, with_entries
