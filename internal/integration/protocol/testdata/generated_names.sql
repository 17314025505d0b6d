CREATE TABLE bounds (low int CHECK (high > 0), high int CHECK (low < high), step int, CHECK (step > 0 AND step < 9), CHECK (true), UNIQUE (low), UNIQUE (low), PRIMARY KEY (step), UNIQUE (step))
CREATE TABLE bounds_step (a int, b int, CHECK (a < b)); ALTER TABLE bounds ADD CHECK (low < step), ADD CHECK (bounds.low <> 5)
CREATE INDEX ON bounds (abs(low), abs(high))
SELECT conname FROM pg_constraint WHERE conrelid IN ('bounds'::regclass, 'bounds_step'::regclass) ORDER BY 1
SELECT indexname FROM pg_indexes WHERE tablename = 'bounds' ORDER BY 1
CREATE TABLE bounds_of_the_daily_settlement_batches_per_acquirer (identifier_of_the_settlement_batch_at_the_acquirer serial UNIQUE)
SELECT relname FROM pg_class WHERE relname LIKE 'bounds_of%' ORDER BY 1
ALTER TABLE bounds_step ADD CONSTRAINT is_small CHECK (a < 10); ALTER TABLE bounds_step ALTER b SET DEFAULT 20, ALTER b DROP DEFAULT
INSERT INTO bounds_step VALUES (10)
INSERT INTO bounds_step VALUES (9) RETURNING b
DROP TABLE bounds, bounds_step, bounds_of_the_daily_settlement_batches_per_acquirer
CREATE TABLE described (a real, b float8, c date, d timestamp(2), e interval(3), f timestamptz, CHECK (b < a), UNIQUE (d, c))
SELECT numeric_precision::int, datetime_precision::int FROM information_schema.columns WHERE table_name = 'described' ORDER BY ordinal_position
SELECT constraint_name::text, column_name::text FROM information_schema.constraint_column_usage WHERE table_name = 'described' ORDER BY 1, 2
SELECT conkey FROM pg_constraint WHERE conrelid = 'described'::regclass ORDER BY conname; DROP TABLE described
