# K1038: A foreign key's action or a rewrite runs another role's expression with the caller's privileges

Status: fixed

- **Found by:** independent testing of 0.4.0
- **Symptom:** A role with `REFERENCES` defined `ON DELETE SET DEFAULT` with `setval` of a sequence on which it had no privilege. The administrator's `DELETE` of a parent rewound that sequence. `ALTER TYPE ... ADD VALUE ... BEFORE` ran the role's checks as a superuser. Builds ignored the role's memory ceiling.
- **Cause:** Every function of the session asked the running statement for its privileges. The builder took the gateway's default memory limit, and passed none to the stores.
- **Fix:** `restrictedState` wraps the state that those functions see. A foreign key's action and a subscription run as the table's owner, with the owner as `current_user`. The checks of a rewrite or a validation, and those of a partition with another owner than the written parent, need the privileges of both the caller and the owner. That covers sequences, signals, replication slots, stored rows, advisory locks and the session's settings. The owner's privileges are resolved only when such a function is called. A build takes the session's limit for its validation, its expressions and its sort.
- **Not affected:** Indexes, generated columns and row filters are immutable, so they call no such function. A partition policy evaluates only bounds.
- **Rejected:** The owner's privileges alone in a rewrite. The owner of an enum and a domain in the administrator's table could then run the domain's check as a superuser at will, which is a new hole. The owner's privileges for the query of a rewrite: `USING` and a new column's default are the caller's own text.
- **Wrong guess:** `setval` would be the danger in checks too. The binder refuses it in a condition.
- **Cost:** One allocation of the wrapper for each action on another role's table; not timed. A superuser's `ADD CHECK` that calls `nextval` now needs the owner to have that privilege, unlike in PostgreSQL.
- **Test:** `owner_privileges_test.go` in `internal/integration/auth` and in `internal/integration/subscription`.
