# Schemas, owners and temporary tables

## Problem

There was one schema and one owner, so only a superuser could create anything, and a staging table was visible to all. The unreleased commit `4dbd9b3` had these features,
but on code without the later fixes of views, sequences, privileges and backups. A merge of `sql/session/ddl` and `sql/session/system` gave 68 conflicts, and mixed in
types, computed indexes and role limits. The features were therefore written again on the present code, with that commit's new files and tests.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Names in stored SQL | A name outside `public` gets its schema at the definition, and the others resolve only in `public`. Definitions of earlier releases so keep their meaning. | Storing the search path: a later table could take over a name. |
| Cached plans | A plan records its look-ups, and is valid for a session in which they give the same relations | The search path as a part of the key: each session with a temporary table would evict the plans of all others. |
| Temporary tables | Ordinary tables in a schema that only their session can name | Gateway memory: a second storage engine |
| Their table locks | None | Locking them makes `TRUNCATE staging; UPDATE accounts ...` a migration, which would lock `accounts`. |
| Dropping them after a session | Behind the holder of table locks | At once: each disconnection would fail a migration. |

Four sessions that each created a temporary table in every transaction, statement by statement, committed 155 in 8 s and got 40001 three times: changes of the catalog are serial.
Sessions whose search paths give one statement different tables still share one cached plan, and replace each other's.

## Not taken

- The refusal of table names that `pg_catalog` has, which earlier releases accept.

## Rebasing new tables

All changes of the catalog conflict on one key, so `CREATE TABLE` and a long `COPY` in one block failed with 40001 after any temporary table of another session.
A transaction that has only added tables, sequences and schemas now moves onto the newer catalog at each statement and before its commit (`Snapshot.Rebase`). It checks what the key had checked for free:
the names, the objects that the new ones may refer to, the tables that it has written or read, and its role's right to create. `4dbd9b3` lacked the last two. A change between the last rebase and the commit still conflicts.
