CREATE TABLE named (id int);
-- parameters: {named,pg_class}
SELECT relname::text FROM pg_class WHERE oid = ANY ($1::regclass[]) AND relname = 'named';
CREATE TABLE links AS SELECT 'named'::regclass AS target, ARRAY['named'::regclass] AS targets, 'x' AS note, NULL AS absent;
ALTER TABLE named RENAME TO renamed;
SELECT target::text, targets::text, target = 'renamed'::regclass, note, absent FROM links;
