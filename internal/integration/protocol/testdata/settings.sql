SET statement_timeout = 90000; SHOW statement_timeout
SET statement_timeout = '1.5s'; SHOW statement_timeout
SET statement_timeout = 'soon'
SET statement_timeout = -1
SET statement_timeout TO DEFAULT; SHOW statement_timeout
SET nothing = 1
SHOW nothing
SET server_version = '1'
SET app.tenant = 'a'; SELECT current_setting('app.tenant'), current_setting('app.other', true)
SELECT set_config('app.tenant', 'b', true), current_setting('app.tenant')
SHOW app.tenant
BEGIN; SET application_name = 'kept'; SET LOCAL app.tenant = 'local'; COMMIT; SHOW app.tenant
BEGIN; SET application_name = 'undone'; ROLLBACK
SET LOCAL app.tenant = 'outside'
SET TIME ZONE 'Europe/Paris'; SELECT timestamptz '2027-07-01 12:00+00'
SET TIME ZONE 'UTC+3'; SELECT to_char(now(), 'TZ OF')
SET TIME ZONE -5.5; SELECT timestamptz '2027-07-01 12:00+00', to_char(now(), 'TZ OF')
SET TIME ZONE 'Nowhere/Town'
SET search_path = "$user", public; SHOW search_path
SET client_min_messages = warning; DROP TABLE IF EXISTS absent
SELECT current_schema(), current_schemas(true)
