# K216: DISCARD ALL runs among other statements

Status: disproved

- **Found by:** independent testing of the clients
- **Symptom:** `DISCARD ALL` succeeds in a query string or pipeline with other statements, as in 0.1.0. PostgreSQL gives 25001.
- **Cause:** It is refused only after `BEGIN`.
- **Fix:** None, because no result is wrong. On real processes, a later error undid both the earlier write and the reset of the settings, and a read-only transaction stayed read-only.
- **Cost:** None.
- **Test:** None
