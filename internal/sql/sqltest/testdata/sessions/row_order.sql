CREATE TABLE accounts (id int PRIMARY KEY, score int);
INSERT INTO accounts SELECT i, i * 7919 % 20011 FROM generate_series(1, 20000) i;
CREATE TABLE entries (id int PRIMARY KEY, account_id int, amount int);
INSERT INTO entries SELECT i, i * 31 % 20000 + 1, i * 7907 % 100003 FROM generate_series(1, 100000) i;
CREATE TABLE tiers (tier int PRIMARY KEY, min_score int);
INSERT INTO tiers SELECT i, i * 5000 FROM generate_series(0, 4) i;
ANALYZE;
