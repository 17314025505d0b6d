CREATE TABLE granted (id serial PRIMARY KEY, note text); CREATE VIEW granted_ids AS SELECT id FROM granted
CREATE ROLE readers; CREATE USER ann PASSWORD 'first' IN ROLE readers; CREATE ROLE "Bob" LOGIN SUPERUSER NOCREATEDB INHERIT CONNECTION LIMIT -1
CREATE ROLE readers
CREATE ROLE pg_mine
CREATE ROLE twice LOGIN NOLOGIN
CREATE ROLE orphan IN ROLE absent
BEGIN; CREATE ROLE undone; ROLLBACK
CREATE ROLE staff ROLE readers
SELECT rolname, rolsuper, rolcanlogin, rolpassword FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1
SELECT usename, usesuper, passwd FROM pg_user ORDER BY 1
GRANT ann TO staff
GRANT staff TO staff
GRANT absent TO ann
GRANT readers TO public
SELECT pg_has_role('ann', 'staff', 'member'), pg_has_role('staff', 'ann', 'usage'), pg_has_role('ann', 'MEMBER')
GRANT SELECT ON granted_ids TO staff
GRANT INSERT, UPDATE ON TABLE public.granted TO ann, "Bob"
SELECT has_table_privilege('ann', 'granted_ids', 'SELECT'), has_table_privilege('ann', 'granted', 'select'), has_table_privilege('ann', 'granted', 'select, insert')
SELECT has_table_privilege('ann', 'granted', 'insert with grant option'), has_table_privilege('granted', 'delete'), has_table_privilege('ann', 'pg_class', 'select')
SELECT has_table_privilege('ann', 'granted', 'fly')
SELECT has_table_privilege('absent', 'granted', 'select')
SELECT has_schema_privilege('ann', 'public', 'USAGE'), has_schema_privilege('ann', 'public', 'CREATE')
GRANT USAGE ON granted TO ann
GRANT SELECT ON absent TO ann
GRANT SELECT ON granted TO absent
GRANT SELECT ON ALL TABLES IN SCHEMA absent TO ann
GRANT USAGE ON SEQUENCE granted TO ann
BEGIN; GRANT USAGE ON SCHEMA public TO ann; GRANT CONNECT ON DATABASE postgres TO ann; ROLLBACK
GRANT ALL ON SEQUENCE granted_id_seq TO ann; REVOKE UPDATE ON granted_id_seq FROM ann; REVOKE UPDATE ON granted FROM ann
SELECT relname, array_to_string(relacl, ' ') FROM pg_class WHERE relname LIKE 'granted%' ORDER BY 1
REVOKE readers FROM ann; ALTER GROUP staff ADD USER "Bob"; ALTER GROUP staff DROP USER readers
SELECT pg_get_userbyid(roleid), pg_get_userbyid(member) FROM pg_auth_members WHERE pg_get_userbyid(member) !~ '^pg_'
ALTER ROLE "Bob" NOSUPERUSER NOLOGIN PASSWORD NULL; SELECT rolsuper, rolcanlogin FROM pg_roles WHERE rolname = 'Bob'
ALTER ROLE pg_read_all_data LOGIN
DROP ROLE tessel
DROP ROLE pg_read_all_data
DROP ROLE absent
DROP VIEW granted_ids; DROP TABLE granted; DROP ROLE IF EXISTS absent, ann, "Bob", readers, staff
SELECT rolname FROM pg_roles WHERE rolname !~ '^pg_'
