# K122: A view from 0.1.0 blocks schema changes, or CASCADE drops it

Status: fixed

- **Found by:** independent testing of upgrades and of the clients
- **Symptom:** After the upgrade, `ADD COLUMN` failed with 2BP01, and `DROP COLUMN ... CASCADE` dropped a view that did not use the column. A view that no longer planned failed the drop of every sequence.
- **Cause:** The stored column types were compared with those of the present binder, which other fixes had changed.
- **Fix:** The comparison is with the view as it plans just before the statement. One that no longer plans depends on its stored relations and columns, and on no sequence.
- **Cost:** A schema change plans each dependent view twice.
- **Test:** `TestViewOfAnEarlierReleaseDependsOnlyOnWhatItUses` in `internal/integration/upgrade`
