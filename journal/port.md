# The tests of `4dbd9b3` that the product lacks

`4dbd9b3` was never released, and its features were ported onto the fixes of 0.2.x. A comparison of the names of all test functions and data files found these that were not ported. Where both sides had a rule for one case, the released one decides.

| Tests of `4dbd9b3` | Why not |
| --- | --- |
| `RevocationStopsOpenCursors`, `BackupIsTakenAtTheReadTimestamp`, `PortalReadsAsOfItsBind`, `RepeatableReadKeepsOneSnapshot`, `RepeatableReadFollowsASetvalOfAnotherSession`, `ExpressionsWithQualifiedColumnsSurviveARename`, `RerunRestoresTheStateOfTheSession`, `ConstraintAtTheStartOfABatchIsAPartOfIt`, `ColumnIsInvisibleUntilItsConstraintIsBuilt`, `MigrationFailsAfterItsLockHasExpired`, `EditTextReplacesLiterals`, `FirstCommitterWinsEvenWithTheOldValue`, `TemporaryFilesDoNotMakeAStoreRefuseWrites`, `ReportOfAnotherClusterIsIgnored`, both tests of `verify`'s repair | The product has a test of the same case under another name, such as `OpenCursorDoesNotOutlastARevocation` and `ChangeNoticesThatItsLockHasExpired` |
| `TableLocksDoNotDeadlock`, `LockNeedsABlockAndAPrivilege`, `ConstraintInATransactionCoversConcurrentWrites`, `EntriesOfARolledBackIndexAreDeleted`, `FirstWriteWaitsForAMigrationAndDoesNotFail`, `SchemaChangeModel`, `OnlyALaterRequestWithTheSameWatermarkConfirmsAWatch` | [Table locks](table-locks.md) have another rule: one holder at a time, `NOWAIT`, validation by the statement, and 40001 for a write after a read of a replaced table |
| `LockingPortalFailsOnARowThatBothTransactionsHaveUpdated`, `CursorRefusesAChangeOfASettingThatItsRowsDependOn`, `SideEffectsWhoseTimeWouldShowAreRefused`, `ForgottenTransactionsEndByDefault` | They expect refusals or a timeout that the releases do not have ([differences](postgresql-answers.md#what-the-port-of-4dbd9b3-did-not-take)) |
| `HeaderInAnotherOrderCausesAWarning` | PostgreSQL sends no such warning, and `HEADER MATCH` checks the names |
| `LostCreditIsAViolation` | It changes a table of that commit's history workload, whose migrations the product checks in `MigrationsKeepConcurrentPayments` |
| The 19 tests of `replication` and of its packages `election`, `liveness`, `recovery` and `snapshot` | They test that commit's split of the package and its inventory reports. The [old-disk fixes](old-disks.md) replaced both, and have their own tests |
| The 6 tests of leader shifts, `RelayThatHasFailedIsTriedLast`, `ConcurrentCheckKeepsEachKeysVersionAndFailure` | Their mechanisms were not taken ([control plane](control-plane.md), [batches](batches.md), [store CPU](store-cpu.md)) |
| `NodesStayWithinTheirMemory`, `MaintenanceStaysWithinMemory`, `BenchmarkOverload` | See [memory](memory.md#what-the-port-of-4dbd9b3-did-not-take) |

Every data file was ported. These lines were removed or changed, because the product documents another behavior: a time zone as an interval of hours and minutes, as the abbreviation `PST`, or with daylight saving rules;
an `ALTER TABLE` that both adds and drops a constraint; a set-returning function in `CASE`; `FETCH FIRST NULL ROWS WITH TIES`; `pg_typeof` as a `regtype`; and the name of the column of `(VALUES (1))`.

## Speed against `4dbd9b3`

Three alternating runs on 32 idle cores. No run had an error or a wrong answer.

| | `4dbd9b3` | `3d7b3dd6` |
| --- | --- | --- |
| Pipelined payments/s | 26,236; 28,069; 27,706 | 31,814; 34,982; 31,998 |
| Payments/s, statement by statement | 18,312; 19,789; 16,895 | 12,346; 16,503; 16,292 |
| 90 stores: commit p99, ms | 78; 54; 53 | 107; 63; 62 |
| Storm: p99 of lookups of locked accounts, ms | 30; 21; 19 | 63; 27; 34 |
| Storm: scan p99, ms | 53; 39; 39 | 58; 55; 80 |

Only the first row is better. [A row lock's barrier and timestamp](payment-speed.md) explain most of the second; the others are not traced.
