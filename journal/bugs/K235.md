# K235: A rerun turns a forward setval into a backward one

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A transaction moved a sequence far ahead, took a value and was rerun after a conflict. Values were then returned twice. Never released.
- **Cause:** The first attempt shared the counter (K62), and its `nextval` moved that for all sessions. The rerun therefore saw a move back, and started a new counter.
- **Fix:** A call that moved forward in an earlier attempt does so again, unless its value is now lower. A client's own retry is a new `setval`, which moves back as it would in PostgreSQL.
- **Cost:** After a rerun, the next value can lie further ahead than that of the call.
- **Test:** `TestRerunKeepsASetvalForward` in `internal/integration/isolation`
