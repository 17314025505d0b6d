CREATE TABLE queue (id int PRIMARY KEY, pair_id int, status text); CREATE TABLE pairs (id int PRIMARY KEY, total int)
INSERT INTO queue SELECT i, (i + 1) / 2, 'new' FROM generate_series(1, 3000) i; INSERT INTO pairs SELECT i, 0 FROM generate_series(1, 3) i
BEGIN; DECLARE c CURSOR FOR SELECT * FROM queue WHERE id < 12 ORDER BY id FOR UPDATE; FETCH 1 FROM c
UPDATE queue SET status = 'settled' WHERE pair_id = 1; DELETE FROM queue WHERE id = 4; UPDATE queue SET status = status WHERE id = 6; FETCH 3 FROM c
UPDATE queue SET id = -8 WHERE id = 8; MOVE 1 IN c; DELETE FROM queue WHERE id = 11; INSERT INTO queue VALUES (11, 6, 'new'); FETCH ALL FROM c; ROLLBACK
BEGIN; UPDATE queue SET status = 'checked' WHERE id = 2; DECLARE c CURSOR FOR SELECT * FROM queue WHERE id < 6 ORDER BY id FOR UPDATE
SELECT id FROM queue WHERE id < 4 ORDER BY id FOR UPDATE; INSERT INTO queue VALUES (4) ON CONFLICT (id) DO UPDATE SET status = '' WHERE false
SAVEPOINT s; DELETE FROM queue WHERE id = 5; ROLLBACK TO s; FETCH ALL FROM c; ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id FROM queue ORDER BY id FOR SHARE; UPDATE queue SET pair_id = pair_id + 1 WHERE id % 1000 <> 0; FETCH 2 FROM c; FETCH 2 FROM c; ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT q.id, p.total FROM queue q JOIN pairs p ON p.id = q.pair_id ORDER BY q.id FOR UPDATE OF p
DECLARE d CURSOR FOR SELECT q.id, p.total FROM queue q LEFT JOIN pairs p ON p.id = q.pair_id WHERE q.id < 9 ORDER BY q.id FOR UPDATE OF q
UPDATE pairs SET total = total + 1 WHERE id = 2; DELETE FROM queue WHERE id = 7; FETCH ALL FROM c; FETCH ALL FROM d; ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id FROM queue ORDER BY id LIMIT 3 FOR UPDATE; FETCH 1 FROM c; DELETE FROM queue WHERE id IN (1, 4); FETCH ALL FROM c; ROLLBACK
