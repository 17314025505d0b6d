# Generators of statements with several parts, and schema tests in each layout

## The problem

The random histories send statements with one part, so they missed [K1002](bugs/K1002.md) and [K1387](bugs/K1387.md). Both had only handwritten cases.
Most schema tests ran on a plain table, although several bugs of 0.4.0 needed a parent or a partition.

## Two generators

PostgreSQL is the reference for a `WITH` of up to four writes with a foreign key. Each part writes its own row, because PostgreSQL leaves open which of two writes of one row applies.

It cannot be the reference for a race, which needs a commit between a statement's snapshot and its lock. There the reference is the same statement with `id + 0` for `id`, which takes no shortcut.
A partition between the gateway and the stores delays both after their snapshots, on virtual time.

| Reverted | Generator | Result |
| --- | --- | --- |
| K1002: `UPDATE` and `DELETE` by key | `TestGeneratedStatementPartsByKeyEqualThoseWithAQuery`, 40 statements in each layout | Fails in 3 of 3 layouts |
| K1002: increments | The same | Fails in 1 of 3 |
| K1002: `FOR UPDATE` by key | The same | Fails in 3 of 3 |
| K1387 | `TestGeneratedStatementPartsWithForeignKeys`, 300 statements | Fails |

With the fixes, neither found a difference, the second also in 3,000 statements. No generator covers [K1015](bugs/K1015.md), a source snapshot in a `WITH`.
That for own increments of staged rows is described in [K1001](bugs/K1001.md).

## Layouts

The tests of `internal/integration/ddl` ran once with the fixture's table as a parent, and once as a partition, the latter without the slowest ones. 135 of 154 and 119 of 149 passed, including those that do not use that table.
No failure was a bug. Each such test changes the columns of a partition, adds a unique key without the partition key, counts the rows of a catalog table, writes by the table's ID, or expects that a build on a parent blocks no writer.

A whole run takes minutes for each layout, so only 20 quick tests that change that table keep running in the layouts that allow their statements.
