# The order of side effects

`nextval`, `setval` and `set_config` in a subquery or a condition run when the plan reaches them. PostgreSQL leaves that order undefined, and three rounds of fixes
imitated its plans: lazy InitPlans, hoisting them again for the stores, gating conditions, captured settings, a stored left row. [K238](bugs/K238.md) and
[K300](bugs/K300.md) stayed open, and the fixes caused K287, K289, K291, K305 and K307.

**Rule: only a list of outputs has an order.** One check in the binder, after views and defaults are expanded, refuses with 0A000 a statement in which a plan could decide a
result. [The manual](../docs/sql.md#side-effects) has the exact rule. Every uncorrelated subquery then ran before its query; since [L13](bugs/L13.md), one with a side effect runs at its first use in a list.

## Options

| Option | Result |
| --- | --- |
| Imitate more plans | No end: PostgreSQL's own result differs between an index scan and a sequential scan (K313) |
| Refuse any `nextval` beside any `currval` outside the outermost list | Refuses `INSERT INTO child SELECT ... WHERE id = currval('parent_id_seq')`, because the serial default calls `nextval`. So the check compares the names of sequences and settings |
| Refuse every side effect in a subquery | Refuses `VALUES ((SELECT nextval('s')))` and `setval('s', (SELECT greatest(max(id), nextval('s')) FROM t))`. The first is inlined; in the second, the arguments precede the call |
| Keep InitPlans lazy under `CASE` only | Keeps lazy references in every pass of the optimizer, for one rare form. It is refused instead. Errors of eager InitPlans were already deferred to their use |

## What generated statements found

`TestAcceptedSideEffectsMatchPostgreSQL` compares the rows of each accepted statement, and the sequences and settings after it, with PostgreSQL 15. The first version of the
rule had 30 differences in 1,071 statements. The last had none in 12,000, of which it accepted 6,471.

- `SET` runs in the order of the table's columns, but `ON CONFLICT` ran it as written. `nextval('s')` and `nextval('public.s')` counted as two sequences, and ran by column.
  Merged projections computed a time before the `set_config` of their input. All three are fixed.
- `current_setting` is stable, so PostgreSQL computes it before a sort and pulls it out of a `FROM` item, unlike the volatile `currval`. Both forms are refused.
- PostgreSQL evaluates an output beside a set-returning function once more than it returns it. The operand of `CASE x WHEN` ran outside its enclosing `CASE`.
- Wrong guess: `DISTINCT ON` would evaluate the volatile outputs of duplicates, as `OFFSET` does. It does not.

## Cost

- 763 lines of the product were deleted and 519 added.
- 83 of the 154 statements in the three scripts of the earlier fixes are now refused; they were written to probe the order. No statement of the driver suites is, nor any in
  `side_effect_idioms.sql`, which has the forms of dumps, sequence resets and request settings.
- An uncorrelated subquery or `WITH` item with `nextval` takes its value even if no row needs it. That leaves a gap and sets `currval`, where 0.2.2 left none for a select list. [L13](bugs/L13.md) has fixed that.
- `pg_get_serial_sequence` is taken to be the sequence in the column's default. If a column owns one sequence and its default names another, the check can miss a pair. L13 has fixed that too.
