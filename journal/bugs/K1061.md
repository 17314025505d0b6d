# K1061: Enum parameters fail with their described type, and in EXECUTE

Status: fixed

- **Found by:** independent testing of 0.4.0
- **Symptom:** pgx with `cache_describe` declares the type that Describe has given, `text`, and got 42804 or 42883. `EXECUTE` refused a label added after `PREPARE p(status)`, failed after a rename of the type, and knew no user type in its arguments.
- **Cause:** A declared `text` was never read as an enum. A declared enum was a copy of its labels. The arguments were bound in an empty catalog.
- **Fix:** If the declared types do not fit, the planner infers the `text` parameters, and keeps the inference only for those that become enums. `PREPARE` records the ID of a declared enum, and `EXECUTE` looks it up in its own snapshot, where it also binds its arguments.
- **Rejected:** Treating every declared `text` as unknown, which would accept `id = $1` for an integer and change the choice of overloads.
- **Cost:** Such a statement is planned three times. Unlike PostgreSQL, Tessel accepts a `text` parameter for an enum.
- **Test:** `TestEnumParameterAcceptsItsDescribedType` and `TestExecuteUsesTheCurrentEnum` in `internal/integration/protocol`.
