# K108: A parameter is stored in a default or a check

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** `CREATE TABLE ... DEFAULT $1`, sent with a bound value, succeeded. Later inserts read their own `$1` as the default. A check did the same.
- **Cause:** The catalog stores these expressions as text, and the binder accepted a parameter in any expression.
- **Fix:** Binding a default or a check with a parameter fails with 42P02, as in PostgreSQL. That also applies to a definition that 0.1.0 stored.
- **Cost:** Writes that use such a stored definition fail until it is replaced.
- **Test:** `TestStoredDefinitionsRefuseParameters` in `internal/integration/ddl`
