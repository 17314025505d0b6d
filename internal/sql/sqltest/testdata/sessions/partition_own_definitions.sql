CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (day int, account_id int CONSTRAINT entries_account REFERENCES accounts DEFERRABLE) PARTITION BY RANGE (day);
CREATE TABLE entries_1 (day int, account_id int CONSTRAINT own_name REFERENCES accounts DEFERRABLE);
ALTER TABLE entries ATTACH PARTITION entries_1 FOR VALUES FROM (0) TO (10);
CREATE TABLE entries_2 PARTITION OF entries FOR VALUES FROM (10) TO (20);
BEGIN;
SET CONSTRAINTS entries_account DEFERRED;
INSERT INTO entries_1 VALUES (1, 404);
UPDATE entries SET day = 12;
-- fails
COMMIT;
TABLE entries;
CREATE SEQUENCE ids;
CREATE SCHEMA tenant;
CREATE SEQUENCE tenant.ids START 1000;
CREATE TABLE orders (day int, number bigint DEFAULT nextval('ids'), amount int) PARTITION BY RANGE (day);
SET search_path = tenant, public;
CREATE TABLE public.orders_1 PARTITION OF orders (number DEFAULT nextval('ids')) FOR VALUES FROM (0) TO (10);
RESET search_path;
INSERT INTO orders_1 (day) VALUES (1) RETURNING number;
-- fails
ALTER TABLE ONLY orders ALTER amount TYPE int USING amount * 100;
DROP SEQUENCE ids CASCADE;
ALTER TABLE orders ALTER number TYPE numeric;
INSERT INTO orders_1 (day) VALUES (1) RETURNING number;
