SELECT pg_advisory_lock(1), pg_try_advisory_lock(1), pg_advisory_lock_shared(1), pg_advisory_lock(0, 1), pg_advisory_lock(NULL)
SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock_shared(1), pg_advisory_unlock(0, 1)
SELECT pg_advisory_unlock(1)
BEGIN; SELECT pg_advisory_xact_lock(-7), pg_try_advisory_xact_lock_shared(-1, -1); SELECT pg_advisory_unlock(-7); SELECT pg_advisory_lock(-7); ROLLBACK
SELECT pg_advisory_unlock(-7)
SELECT pg_try_advisory_lock(i), pg_advisory_unlock(i), pg_try_advisory_lock(i) FROM generate_series(1, 5) i LIMIT 2
SET client_min_messages = error; SELECT pg_advisory_unlock(i) FROM generate_series(1, 3) i; RESET client_min_messages
SELECT * FROM pg_try_advisory_lock(hashtext('migrations'))
DISCARD ALL
SELECT pg_advisory_unlock(hashtext('migrations'))
pipeline: SELECT pg_advisory_lock(2); TABLE absent
BEGIN READ ONLY; SELECT CASE WHEN pg_try_advisory_xact_lock(3) THEN 'free' END, pg_advisory_unlock(2); COMMIT
SELECT hashtext(left('the key of an advisory lock, é', i)), hashtextextended(left('the key of an advisory lock, é', i), i % 3 * -4000000007) FROM generate_series(0, 30) i
