# Bugs

Each file has the finder, the symptom, the cause, the fix, its cost and the test. Some bugs came with the fix of another, and were in no release.

## Open

| Bug | Title | Status |
| --- | --- | --- |
| [K34](K34.md) | Recovery can take over 1.5 s | partly fixed |
| [K35](K35.md) | Unexplained waits of 3 to 6.5 s after faults | open |
| [K128](K128.md) | After an upgrade from 0.1.0 with one node down, nothing answers | open |
| [K138](K138.md) | A subquery or a join key runs before its guard | partly fixed |
| [K139](K139.md) | All members of a batch share an unknown outcome | partly fixed |
| [K149](K149.md) | All statements fail while the catalog has no majority after a schema change | partly fixed |
| [K283](K283.md) | Rows of 8 MB take a store above its memory limit | partly fixed |
| [K294](K294.md) | A node exits when a disk write fails | partly fixed |
| [K622](K622.md) | A saturated triple of small machines stops most commits | partly fixed |
| [K1041](K1041.md) | The repair after the loss of a zone stops the cluster | partly fixed |
| [K1065](K1065.md) | The manual contradicts itself or the product | partly fixed |
| [K1103](K1103.md) | A read right after a lost connection can precede the commit | open |
| [K1264](K1264.md) | Changes of the catalog slow all commits | partly fixed |
| [K1265](K1265.md) | An overload commits less than the capacity | partly fixed |
| [K1266](K1266.md) | An unselective range on an indexed expression costs more than without the index | partly fixed |
| [K1287](K1287.md) | An unavailable or very slow region affects its neighbors | partly fixed |
| [K1294](K1294.md) | A store of a zone that is wholly down cannot be decommissioned | open |
| [K1354](K1354.md) | A migration stops a subscription that omits inserts or updates | partly fixed |
| [K1369](K1369.md) | Two sizes of a backup have no bound | open |
| [K1393](K1393.md) | A purge stops an archive | partly fixed |
| [K1395](K1395.md) | The dump of a row filter with an enum or a domain does not load into PostgreSQL | open |
| [K1396](K1396.md) | A restart of an idle publisher stops an archive after a purge and `REFRESH` | open |
| [K1475](K1475.md) | An import on a starved gateway can get 58000 while its regions move | open |
| [K1501](K1501.md) | A dump with `concat` or `to_char` in a generated column or index does not load into PostgreSQL | open |
| [K1510](K1510.md) | A deadlock of an import with the commit of another lasts 10 s | open |
| [K1511](K1511.md) | A WITH cascades a new key to a row that another cascade deletes | open |
| [K1512](K1512.md) | An archiving subscription misses a delete of an unlogged period | partly fixed |
| [K1513](K1513.md) | `pg_blocking_pids` omits the writers that a schema change waits for | open |
| [K1514](K1514.md) | `DROP ... CASCADE` leaves a domain that names the dropped relation | open |
| [K1515](K1515.md) | ON CONFLICT with other locks gets 40001 beside a long build of a unique index | open |
| [L7](L7.md) | A range stays unavailable after an abandonment | open |
| [L8](L8.md) | A transaction commits on a row whose lock it has lost | partly fixed |
| [L31](L31.md) | A migration fails a long writer that cannot be rerun | open |
| [L35](L35.md) | Large statements fail with foreign keys, a data-modifying WITH or DO UPDATE | partly fixed |
| [L36](L36.md) | 40001 where PostgreSQL waits or succeeds | partly fixed |

## Closed

| Bug | Title | Status |
| --- | --- | --- |
| [K1](K1.md) | A commit overtakes a schema change | fixed |
| [K2](K2.md) | A migration loses a concurrent write | fixed |
| [K3](K3.md) | An old disk loses acknowledged writes after a wait of 10 s | fixed |
| [K4](K4.md) | Diverged replicas answer differently, and a repair deletes the only copy | fixed |
| [K5](K5.md) | A statement at READ COMMITTED misses an acknowledged write | fixed |
| [K6](K6.md) | Views, checks and defaults are stored with another meaning | fixed |
| [K7](K7.md) | Time zones differ from PostgreSQL | fixed |
| [K8](K8.md) | Templates drop digits and signs | fixed |
| [K9](K9.md) | Grouping sets, DISTINCT ON, subscripts and numbers differ from PostgreSQL | fixed |
| [K10](K10.md) | Silent differences that the manual listed | fixed |
| [K11](K11.md) | A rerun does not restore currval | fixed |
| [K12](K12.md) | A write conflict is reported as a duplicate key | fixed |
| [K13](K13.md) | A portal sees writes made after its Bind | fixed |
| [K14](K14.md) | A backup ignores tessel.read_timestamp | fixed |
| [K15](K15.md) | A build that fails in COMMIT leaves the transaction committed | fixed |
| [K16](K16.md) | The console hides unavailable regions and killed gateways | fixed |
| [K17](K17.md) | The console drops errors, and its zoom slides | fixed |
| [K18](K18.md) | One SELECT exhausts the memory of all stores | fixed |
| [K19](K19.md) | Open cursors and clients that do not read exhaust a gateway | fixed |
| [K20](K20.md) | Parsing, planning and write buffers are in no budget | fixed |
| [K21](K21.md) | Work goes on after a cancellation or a timeout | fixed |
| [K22](K22.md) | With 300 clients a join almost never finishes | fixed |
| [K23](K23.md) | A nested control group's memory limit is missed | fixed |
| [K24](K24.md) | A large update never commits beside small ones | fixed |
| [K25](K25.md) | A forgotten transaction holds back garbage collection for ever, and empty segments pile up | fixed |
| [K26](K26.md) | A query waits until the partition of a zone ends | fixed |
| [K27](K27.md) | Meta loses its leader with thousands of stores, and a presplit stalls | fixed |
| [K28](K28.md) | Nested EXISTS and LATERAL are slow on small tables | disproved as a hang; the plan is still slow |
| [K29](K29.md) | An open cursor survives REVOKE | fixed |
| [K30](K30.md) | The expiry alert ignores the authority, and SASLprep differs from libpq's | fixed |
| [K31](K31.md) | Writers wait for the whole clean-up of a large crashed transaction | fixed |
| [K32](K32.md) | Writers of an unavailable region delay the rest of their commit group | fixed |
| [K33](K33.md) | A partial partition stalls clients for over 1.5 s | fixed |
| [K36](K36.md) | On starved cores, a live writer's locks expire | fixed |
| [K37](K37.md) | One broken S3 download fails a restore, and an endpoint loses its region | fixed |
| [K38](K38.md) | asyncpg's default pool fails | fixed |
| [K39](K39.md) | The test of a waiting meta group fails | not reproduced on this code |
| [K40](K40.md) | `TestFailover` fails in some seeds | fixed |
| [K41](K41.md) | Tests were changed after they failed, without a check | checked |
| [K42](K42.md) | Checks of unreleased work were not made | checked |
| [K43](K43.md) | A damaged manifest or a missing write-ahead log goes unnoticed | fixed |
| [K44](K44.md) | A rerun keeps a setting that the first attempt computed | fixed |
| [K45](K45.md) | A rerun does something else than the client was told | fixed |
| [K46](K46.md) | A reused region ID deletes rows | fixed |
| [K47](K47.md) | An old meta disk goes unnoticed | fixed |
| [K48](K48.md) | Nodes accept the messages of another cluster | fixed |
| [K49](K49.md) | Nested rollbacks make a commit ignore schema changes | fixed |
| [K50](K50.md) | A failed build takes other connections' writes with it | fixed |
| [K51](K51.md) | An insert overwrites rows through the hidden key | fixed |
| [K52](K52.md) | Input is silently stored as another value | fixed |
| [K53](K53.md) | Variances beside DISTINCT, and aggregates of volatile inputs | fixed |
| [K54](K54.md) | ORDER BY is lost beside a correlated subquery | fixed |
| [K55](K55.md) | IN compares a real column as double precision | fixed |
| [K56](K56.md) | Existence checks ignore the snapshot | fixed |
| [K57](K57.md) | Deferred checks change results | fixed |
| [K58](K58.md) | ROLLBACK TO keeps a past snapshot | fixed |
| [K59](K59.md) | A unique index keeps the entry of a deleted row | fixed |
| [K60](K60.md) | A constraint becomes valid without validation | fixed |
| [K61](K61.md) | ALTER TABLE removes another object than in PostgreSQL | fixed |
| [K62](K62.md) | Sequence calls are reordered or skipped | fixed |
| [K63](K63.md) | set_config with NULL keeps the old value | fixed |
| [K64](K64.md) | A literal in a view or check is stored as the previous day | fixed |
| [K65](K65.md) | A transaction's increments are applied in another order | fixed |
| [K66](K66.md) | nullif and window arguments differ from PostgreSQL | fixed |
| [K67](K67.md) | 23505 names an index that is not unique | fixed |
| [K68](K68.md) | Errors and EXPLAIN ANALYZE show values that a role may not read | fixed |
| [K69](K69.md) | A statement evades the depth limit and ends the gateway | fixed |
| [K70](K70.md) | A wide default exhausts a store in a segment build, also after each restart | fixed |
| [K71](K71.md) | Any role exhausts the gateway's memory with custom settings | fixed |
| [K72](K72.md) | Planning, regclass and jsonb functions ignore a cancellation | fixed |
| [K73](K73.md) | A statement outlives its client behind pipelined input | fixed |
| [K74](K74.md) | A writer of an unavailable region blocks reads of its other rows | fixed |
| [K75](K75.md) | A change of the meta group stops the cluster | fixed |
| [K76](K76.md) | Regions keep two replicas in one zone | fixed |
| [K77](K77.md) | Decommissioning a lost store empties its replacement | fixed |
| [K78](K78.md) | `/ready` and a drain succeed too early, and a slow store blocks merges | fixed |
| [K79](K79.md) | Two gateways with one address evict each other | fixed |
| [K80](K80.md) | Abandoned locks outlive 5 s | fixed |
| [K81](K81.md) | Without a meta leader, statements fail after 30 s | fixed |
| [K82](K82.md) | A meta failover makes one `merge_region` merge twice | fixed |
| [K83](K83.md) | A small sequence is exhausted early | fixed |
| [K84](K84.md) | Emptied regions report sizes too large to merge | fixed |
| [K85](K85.md) | Queries within the limits fail at the transport's 256 MiB | fixed |
| [K86](K86.md) | Valid queries fail | fixed |
| [K87](K87.md) | Drivers never prepare an outdated statement again | fixed |
| [K88](K88.md) | A pipeline commits a constraint before it fails | fixed |
| [K89](K89.md) | The idle-transaction timeout ends a running COPY | fixed |
| [K90](K90.md) | Column numbers count the hidden key | fixed |
| [K91](K91.md) | A damaged backup manifest is reported as another release's format | fixed |
| [K92](K92.md) | A read just inside the retention window loses its snapshot | fixed |
| [K93](K93.md) | ON CONFLICT skips a row beside an index build | fixed |
| [K94](K94.md) | A row that an increment grew makes a backup unrestorable | fixed |
| [K95](K95.md) | Two backups to one location both succeed | fixed |
| [K96](K96.md) | Stored regclass values name other tables after a restore | fixed |
| [K97](K97.md) | A backup with over 131,072 relations is unreadable | fixed |
| [K98](K98.md) | A backup under several new directories is lost in a power loss | fixed |
| [K99](K99.md) | A store without a staged snapshot file answers without its rows | fixed |
| [K100](K100.md) | verify --repair deletes the only complete replica | fixed |
| [K101](K101.md) | Leadership alternates between two stores that cannot reach the oracle | fixed |
| [K102](K102.md) | A deposed leader answers an existence probe | fixed |
| [K103](K103.md) | An increment exceeds the digits of numeric | fixed |
| [K104](K104.md) | Exchange recovery may duplicate rows after a choice among equal values | fixed |
| [K105](K105.md) | A read at a timestamptz misses earlier commits | fixed |
| [K106](K106.md) | A slow transaction starves on a hot row | fixed |
| [K107](K107.md) | tessel.locks fails when one region has very many locks | fixed |
| [K108](K108.md) | A parameter is stored in a default or a check | fixed |
| [K109](K109.md) | A fatal error hides a commit | fixed |
| [K110](K110.md) | FOR UPDATE does not cover the rows that OFFSET skips | fixed |
| [K111](K111.md) | Privilege functions ignore a revocation at an old snapshot | fixed |
| [K112](K112.md) | Equal aggregates of volatile calls share one result | fixed |
| [K113](K113.md) | The transaction modes can change after a savepoint | fixed |
| [K114](K114.md) | An interrupted restore reports a failure although it is visible | fixed |
| [K115](K115.md) | A restore exhausts the memory of a small gateway | fixed |
| [K116](K116.md) | A rotation of the password locks out the commands of a local cluster | fixed |
| [K117](K117.md) | A scan's segment build fills the disk and stops writes | fixed |
| [K118](K118.md) | A store on an old disk skips a voter whose address another store took | fixed |
| [K119](K119.md) | A sealed copy counts as a proof beside an old meta disk | fixed |
| [K120](K120.md) | A crash during a start destroys the proof of the disk | fixed |
| [K121](K121.md) | Queries on `char(n)` that 0.1.0 answered are refused | fixed |
| [K122](K122.md) | A view from 0.1.0 blocks schema changes, or CASCADE drops it | fixed |
| [K123](K123.md) | Regular expressions that 0.1.0 accepted are refused | fixed |
| [K124](K124.md) | A regular expression exhausts memory, takes quadratic time or ignores the timeout | fixed |
| [K125](K125.md) | A backup with a `regclass` column cannot be restored | fixed |
| [K126](K126.md) | The return of an abandoned store deletes later writes | fixed |
| [K127](K127.md) | A rollback to 0.1.0 erases a quarantine | fixed |
| [K129](K129.md) | A quarantined replica counts as healthy | fixed |
| [K130](K130.md) | A new node joins a foreign cluster | fixed |
| [K131](K131.md) | One stalled S3 download fails a restore | fixed |
| [K132](K132.md) | A large INSERT with a smallserial is slow | fixed |
| [K133](K133.md) | The catalogs report defaults in the client's spelling | fixed |
| [K134](K134.md) | A fence between stores outlasts the outage if one is cut off from meta | fixed |
| [K135](K135.md) | The object ID of an index or check changes when an earlier one is dropped | fixed |
| [K136](K136.md) | A statement misses its own set_config | fixed |
| [K137](K137.md) | A large transaction can read a commit that conflicts with its writes | fixed |
| [K140](K140.md) | Values repeat after a setval inside another gateway's block | fixed |
| [K141](K141.md) | A migration by primary key loses a write | fixed |
| [K142](K142.md) | An upsert returns half of another commit | fixed |
| [K143](K143.md) | A later statement conflicts with rows that its snapshot has | fixed |
| [K144](K144.md) | ROLLBACK TO does not recover after a failed rerun | fixed |
| [K145](K145.md) | A rerun is refused after an unrelated schema change | fixed |
| [K146](K146.md) | A cursor is denied after its table is dropped | fixed |
| [K147](K147.md) | A table with an unavailable region cannot be dropped | fixed |
| [K148](K148.md) | A failed schema change disables the catalog cache | fixed |
| [K150](K150.md) | Frequent meta failovers prevent all repair | fixed |
| [K151](K151.md) | A clock jump fails snapshots within the retention | fixed |
| [K152](K152.md) | Each query checks all writes of its transaction again | fixed |
| [K153](K153.md) | Unchecked command tags before a refused COMMIT AND CHAIN | fixed |
| [K154](K154.md) | psycopg 3 hangs on some responses over TLS | fixed |
| [K155](K155.md) | Old disks from before a move supersede the current replicas | fixed |
| [K156](K156.md) | A meta group of three gains a fourth voter and cannot restart | fixed |
| [K157](K157.md) | Machine names that repeat across zones put two replicas in one zone | fixed |
| [K158](K158.md) | `/ready` waits for a whole rebalance | fixed |
| [K159](K159.md) | A driver's statement cache fills the memory pool | fixed |
| [K160](K160.md) | Waiting COPY streams delay other large statements | fixed |
| [K161](K161.md) | Calls on values of a few megabytes fail by estimate alone | fixed |
| [K162](K162.md) | An IN subquery that guards a later condition takes quadratic time | fixed |
| [K163](K163.md) | New replicas of a restarted store wait for a voter that had already reported | fixed |
| [K164](K164.md) | A guard moves above a join | fixed |
| [K165](K165.md) | A filter with a cast is not pushed below a join | fixed |
| [K166](K166.md) | A repeated drain skips its check | fixed |
| [K167](K167.md) | Writers wait for a build whose transaction does anything else | fixed |
| [K168](K168.md) | The build of a failed gateway leaves a definition that restricts writes | fixed |
| [K169](K169.md) | A DROP hides an earlier REVOKE from an open cursor | fixed |
| [K170](K170.md) | A query at REPEATABLE READ is denied after its table is dropped | fixed |
| [K171](K171.md) | Failed calls delay the backup probes of a read barrier | fixed |
| [K172](K172.md) | One-row cursors take the reserve for small statements | fixed |
| [K173](K173.md) | Two quadratic loops of the planner ignore the timeout | fixed |
| [K174](K174.md) | A row with a new storage key counts as inserted | fixed |
| [K175](K175.md) | Sequence calls in VALUES and in unused subqueries | fixed |
| [K176](K176.md) | An empty node with a stopped store's address and name declares its disk lost | fixed |
| [K177](K177.md) | An empty meta node joins the first cluster that answers | fixed |
| [K178](K178.md) | A canceled commit keeps its locks while its primary's region is unavailable | fixed |
| [K179](K179.md) | A clock jump refuses a read timestamp within the retention | fixed |
| [K180](K180.md) | An unrelated deletion fails the update of a new row | fixed |
| [K181](K181.md) | An update is lost if its row changes its key in several commits | fixed |
| [K182](K182.md) | A filter fails on rows that its guard on another table excludes | fixed |
| [K183](K183.md) | A stale transaction is denied after its table is dropped | fixed |
| [K184](K184.md) | Each move of a region restarts the expiry of an abandoned lock | fixed |
| [K185](K185.md) | A schema change waits for a failing move, and reaches its timeout | fixed |
| [K186](K186.md) | Queries after many writes take quadratic time | fixed |
| [K187](K187.md) | A schema change waits for the leftover locks of a decided transaction | fixed |
| [K188](K188.md) | A pipeline ignores the constraint that it has added | fixed |
| [K189](K189.md) | Concurrent schema changes wait for each other in a cycle | fixed |
| [K190](K190.md) | A stage that runs again duplicates and drops rows | fixed |
| [K191](K191.md) | A gateway keeps a diverged catalog after a repair | fixed |
| [K192](K192.md) | verify ignores older versions | fixed |
| [K193](K193.md) | Irregular dates that 0.1.0 and PostgreSQL read alike are refused | fixed |
| [K194](K194.md) | `regclass` in an array parameter, `RETURNING` and `CREATE TABLE AS` | fixed |
| [K195](K195.md) | `substring` reads a `SIMILAR` pattern as a position | fixed |
| [K196](K196.md) | A filter that is pushed into `EXCEPT` tells equal values apart | fixed |
| [K197](K197.md) | Slow syncs restart an election | fixed |
| [K198](K198.md) | A repair waits 5 minutes if no store can take the replica | fixed |
| [K199](K199.md) | A meta disk from before the first store issues old timestamps | fixed |
| [K200](K200.md) | `cluster restart` returns before the gateway listens | fixed |
| [K201](K201.md) | A deleted local cluster leaves its files in `/dev/shm` | fixed |
| [K202](K202.md) | A repeated subquery in a view follows the reader's time zone | fixed |
| [K203](K203.md) | A write after ROLLBACK TO reads a truncated table | fixed |
| [K204](K204.md) | verify ignores a lock that only a follower has | fixed |
| [K205](K205.md) | The console counts no error of Parse or Bind | fixed |
| [K206](K206.md) | A single meta node on an old disk forgets drops and drains | fixed |
| [K207](K207.md) | A password with a compatibility character locks out the commands | fixed |
| [K208](K208.md) | A stalled upload fails the backup | fixed |
| [K209](K209.md) | Relays to a cut-off leader are tried 100 ms apart | fixed |
| [K210](K210.md) | One-way messages are not relayed | fixed |
| [K211](K211.md) | A store that is cut off from a lock's primary region blocks writers | fixed |
| [K212](K212.md) | A query waits for several timeouts in a row in a partial partition | fixed |
| [K213](K213.md) | A leader that is cut off from meta delays commits by 0.9 s | fixed |
| [K214](K214.md) | A stale replica blocks snapshots for 2 s | fixed |
| [K215](K215.md) | Running gateways keep a schema change that was lost with an abandoned store | fixed |
| [K216](K216.md) | DISCARD ALL runs among other statements | disproved |
| [K217](K217.md) | `node abandon` of a dead store is refused right after a meta election | fixed |
| [K218](K218.md) | Two replicas that 0.1.0 damaged outvote the complete one | fixed |
| [K219](K219.md) | A pipeline sees its own new constraint as unfinished | fixed |
| [K220](K220.md) | A follower learns a commit index up to 1 s late | fixed |
| [K221](K221.md) | Each node waits 100 ms for the previous meta leader | fixed |
| [K222](K222.md) | An aborted merge leaves a region frozen beside a quarantined replica | fixed |
| [K223](K223.md) | A restore of thousands of objects ignores its cancellation | fixed |
| [K224](K224.md) | An index shows a row that the transaction has deleted | fixed |
| [K225](K225.md) | A DROP of a missing object removes a later addition of its statement | fixed |
| [K226](K226.md) | A decommission compares machines without their zone | fixed |
| [K227](K227.md) | Values repeat after a setval inside a stopped gateway's block | fixed |
| [K228](K228.md) | A follower with a stalled disk holds each read for 125 ms | fixed |
| [K229](K229.md) | A migration with a build fails with XX000 beside transfers | fixed |
| [K230](K230.md) | The lag of a down store vanishes with its leaders | fixed |
| [K231](K231.md) | A gateway waits for a silent store after the election of its successor | fixed |
| [K232](K232.md) | Two references to a `WITH` query with a volatile subquery see different rows | fixed |
| [K233](K233.md) | A lazy subquery with a side effect runs after later ones | fixed |
| [K234](K234.md) | A query with a guarded subquery stores its whole result | fixed |
| [K235](K235.md) | A rerun turns a forward setval into a backward one | fixed |
| [K236](K236.md) | A constraint that its pipeline removes is never validated | fixed |
| [K237](K237.md) | A sequence over the whole bigint range repeats its last value | fixed |
| [K238](K238.md) | An unused `setval` subquery still runs | fixed |
| [K239](K239.md) | A paused gateway counts as knowing of no later sync | fixed |
| [K240](K240.md) | A restart through a symbolic link counts as a power loss | fixed |
| [K241](K241.md) | Timestamps resume up to 0.86 s after the loss of the meta leader | fixed |
| [K242](K242.md) | A new meta leader accepts read timestamps beyond the retention | fixed |
| [K243](K243.md) | A few valid inputs are refused | fixed |
| [K244](K244.md) | currval runs before the nextval of a lazy subquery | fixed |
| [K245](K245.md) | A rerun skips the value that its setval has set | fixed |
| [K246](K246.md) | A pipeline erases a concurrent row that violates its new constraint | fixed |
| [K247](K247.md) | New objects get the data of lost ones after the catalog resumes | fixed |
| [K248](K248.md) | An old meta disk and an empty store create a second first region | fixed |
| [K249](K249.md) | A password that SASLprep prohibits locks out the commands | fixed |
| [K250](K250.md) | A split restarts the expiry of a lock that came with a snapshot | fixed |
| [K251](K251.md) | `set_config` and `setval` fail with a row limit | fixed |
| [K252](K252.md) | `COPY` cannot read the `regclass` values that it writes | fixed |
| [K253](K253.md) | The references to a `WITH` item see different rows | fixed |
| [K254](K254.md) | A scalar subquery with `*` or `VALUES` has no column name | fixed |
| [K255](K255.md) | Short leaderships miss the sweep of an expired lock | fixed |
| [K256](K256.md) | No garbage collection while the meta leader keeps changing | fixed |
| [K257](K257.md) | Each change of the meta leader adds to the delay of garbage collection | fixed |
| [K258](K258.md) | A rolling restart fails queries with 08006 | fixed |
| [K259](K259.md) | SET NOT NULL validates another column after a concurrent rename | fixed |
| [K260](K260.md) | A step of the clock shifts reads at an earlier time | fixed |
| [K261](K261.md) | A clock jump and a failover end the store down time at once | fixed |
| [K262](K262.md) | An upgrade changes stored definitions with quoted `substring` positions | fixed |
| [K263](K263.md) | The growth of the meta group blocks restarted gateways | fixed |
| [K264](K264.md) | A `SIMILAR` pattern that ends with its escape character is refused | fixed |
| [K265](K265.md) | An upsert does not lock a row that fails its WHERE | fixed |
| [K266](K266.md) | A query misses its transaction's increment of a deleted or moved row | fixed |
| [K267](K267.md) | A filter fails on a row that `EXCEPT` removes | fixed |
| [K268](K268.md) | `json_agg` of a whole row is refused after an outer join | fixed |
| [K269](K269.md) | IN lists on several key columns exhaust a gateway | fixed |
| [K270](K270.md) | A wide row or the text of an array exhausts a node | fixed |
| [K271](K271.md) | Cached plans retain old catalogs and exhaust a gateway | fixed |
| [K272](K272.md) | Window results, aggregate results and string functions ignore a timeout | fixed |
| [K273](K273.md) | max of a key takes time in proportion to the transaction's writes | fixed |
| [K274](K274.md) | Short terms of the meta leader hide a dead store | fixed |
| [K275](K275.md) | EXPLAIN exhausts a gateway | fixed |
| [K276](K276.md) | EXPLAIN and CREATE TABLE of long statements ignore a timeout | fixed |
| [K277](K277.md) | The backup commands ignore signals while their gateway is silent | disproved |
| [K278](K278.md) | A restore ignores READ ONLY | fixed |
| [K279](K279.md) | A slow writer starves beside repeated changes of its table | fixed |
| [K280](K280.md) | The data on the survivor of two stores cannot be read | fixed |
| [K281](K281.md) | A dead store that is decommissioning raises no alert | fixed |
| [K282](K282.md) | A backup that loses its snapshot reports 58030 | fixed |
| [K284](K284.md) | DROP TABLE binds every default for each dropped sequence | fixed |
| [K285](K285.md) | Each drop rewrites meta's list of all drops | fixed |
| [K286](K286.md) | A canceled SET NOT NULL leaves an invalid check after a concurrent one | fixed |
| [K287](K287.md) | `IN` reads only the first row of a stateful subquery | fixed |
| [K288](K288.md) | A stored `WITH` item fails on an excluded row | fixed |
| [K289](K289.md) | A lazy InitPlan keeps a subquery from becoming a join | fixed |
| [K290](K290.md) | `RETURNING 1` needs `SELECT`, and constraint errors lack the schema | fixed |
| [K291](K291.md) | A key range reads `currval` before an earlier `nextval` subquery | fixed |
| [K292](K292.md) | New column names change stored views | fixed |
| [K293](K293.md) | A new meta leader collects garbage before it knows the gateways' holds | fixed |
| [K295](K295.md) | A dropped table keeps its space after the catalog resumes | fixed |
| [K296](K296.md) | Values repeat after a setval inside an unreachable gateway's block | fixed |
| [K297](K297.md) | A rejected password of exactly 64 bytes locks out the commands | fixed |
| [K298](K298.md) | Abandoning each of two stores in turn deletes rows without saving them | fixed |
| [K299](K299.md) | A guard reads a stale lazy subquery | fixed |
| [K300](K300.md) | A joined subquery reads `currval` before the `nextval` of its row | fixed |
| [K301](K301.md) | min of a key checks all writes if they are deletions or lie far from it | fixed |
| [K302](K302.md) | Hash keys of over 100,000 digits delay a cancellation by seconds | fixed |
| [K303](K303.md) | A repair replaces two complete replicas with the damaged one | fixed |
| [K304](K304.md) | A guard runs for each pair of rows | fixed |
| [K305](K305.md) | A join after a side effect cannot spill | fixed |
| [K306](K306.md) | An earlier `WITH` item counts as a reference | fixed |
| [K307](K307.md) | Other key ranges read a stale `currval` | fixed |
| [K308](K308.md) | A subquery after `set_config` uses the previous time zone | fixed |
| [K309](K309.md) | A drop without a majority loses an acknowledged write | fixed |
| [K310](K310.md) | Concurrent key lists and moving array aggregates fail with 53200 | fixed |
| [K311](K311.md) | The first operand of `CASE` runs its subquery early | fixed |
| [K312](K312.md) | An `IN` subquery precedes the lazy `nextval` of its input row | fixed |
| [K313](K313.md) | A key condition sees the setting that its select list changes | fixed |
| [K314](K314.md) | A rebuild from another table loses a write | fixed |
| [K315](K315.md) | A migration clears a row that it has not copied | fixed |
| [K316](K316.md) | A row gets neither the backfill nor the default | fixed |
| [K317](K317.md) | `COMMIT AND CHAIN` fails after its commit | fixed |
| [K318](K318.md) | nextval ignores a setval under max_staleness | fixed |
| [K319](K319.md) | `jsonb_to_record` of NULL drops its row | fixed |
| [K320](K320.md) | A `FOR UPDATE` cursor returns rows that its transaction has changed | fixed |
| [K321](K321.md) | `HEADER MATCH` accepts an empty file | fixed |
| [K322](K322.md) | After two steps of the clock, a read at a timestamptz returns another moment | fixed |
| [K323](K323.md) | A paused gateway keeps its lease, but loses its newest snapshots | fixed |
| [K324](K324.md) | A lock that has outlasted its outcome blocks `verify` | fixed |
| [K325](K325.md) | Queries fail with 08006 just after a store has started again | fixed |
| [K326](K326.md) | A write overwrites a column that was replaced since its read | fixed |
| [K327](K327.md) | A canceled query delays a store's stop by 30 s | fixed |
| [K328](K328.md) | After a step back of the clock, a read at a time near a failure of the meta leader misses commits | fixed |
| [K329](K329.md) | The catalog's version goes back on a new cluster | fixed |
| [K330](K330.md) | An insert meets truncated rows with a restarted sequence | fixed |
| [K331](K331.md) | A migration reports a writer's rows as its own error | fixed |
| [K332](K332.md) | A rebuild loses a write whose UPDATE matched no row | fixed |
| [K333](K333.md) | A query of an idle table makes a later backfill conflict | fixed |
| [K334](K334.md) | An update of one table blocks the writers of another during its build | fixed |
| [K335](K335.md) | While meta's disks are slow, a read at a timestamptz shows later commits | fixed |
| [K336](K336.md) | Harmless migrations always conflict beside inserts | fixed |
| [K337](K337.md) | A writer misses both a backfill and the migration's write of another table | fixed |
| [K338](K338.md) | After a step back of the clock, a read at a time in a failover of meta with slow disks misses commits | fixed |
| [K339](K339.md) | If the clock steps back while meta's disks stall, reads at times before the step are refused | fixed |
| [K340](K340.md) | After an upgrade, a read at a repeated time in an earlier outage of meta misses commits | fixed |
| [K341](K341.md) | A `FOR UPDATE` portal returns unlocked rows after `ROLLBACK TO` | fixed |
| [K342](K342.md) | A read at a timestamptz is wrong while a step of the clock is recorded | fixed |
| [K343](K343.md) | Sequences ignore CACHE 1 | fixed |
| [K344](K344.md) | A key filter tests the wrong column after a broadcast is replaced | fixed |
| [K360](K360.md) | A deposed leader blocks the election of a member that it does not know | fixed |
| [K361](K361.md) | A lock outlives its bound while stores that have just started lead its region | fixed |
| [K370](K370.md) | A meta group without a majority looks healthy, and its return looks like an outage | fixed |
| [K380](K380.md) | A join that keeps the order of a key cannot spill | fixed |
| [K430](K430.md) | A restarted learner waited for a lost voter for ever | fixed |
| [K431](K431.md) | An increment failed with an overflow that no state had | fixed |
| [K432](K432.md) | A deleted file in `/dev/shm` went unnoticed | fixed |
| [K433](K433.md) | A web page passed for an empty S3 listing | fixed |
| [K440](K440.md) | After a repair, an index returns a row that its table lacks | fixed |
| [K441](K441.md) | A late recovery of row locks removes the grants of a later one | fixed |
| [K442](K442.md) | A commit that spans the loss of a majority gets 40001 without a conflict | fixed |
| [K470](K470.md) | Two transactions win one idempotency key after a leader fails | fixed |
| [K471](K471.md) | A delayed request locks a row for a transaction that has ended | fixed |
| [K472](K472.md) | A table rotation fails payments that write their tables in both orders | fixed |
| [K540](K540.md) | A large load can fail on stores with little memory | fixed |
| [K560](K560.md) | A segment that differs from its rows keeps answering after a verification | fixed |
| [K590](K590.md) | A foreign key stays valid although a data loss or a repair has left orphans | fixed |
| [K591](K591.md) | The timeout of an import is reported 6 s late | fixed |
| [K592](K592.md) | A rewrite of a table stops a PostgreSQL that subscribes to it | fixed, before any release had it |
| [K593](K593.md) | The feed omits a transaction's changes of a partition that it also drops | fixed, before any release had it |
| [K594](K594.md) | A forwarded append gives a voter the address of another store | fixed |
| [K595](K595.md) | A rerun after a savepoint waits forever for the staged rows of its first attempt | fixed |
| [K620](K620.md) | A saturated store makes a large cluster collapse | fixed |
| [K621](K621.md) | Hundreds of stores dial one that seems to have failed | fixed |
| [K623](K623.md) | The meta leader of a fleet is saturated after the loss of a zone | fixed |
| [K630](K630.md) | Statements beside schema changes fail with "context canceled" | fixed |
| [K631](K631.md) | A gateway that lacks CPU time gets too few credits | fixed |
| [K660](K660.md) | A statement fails with XX000 while another gateway stops | fixed |
| [K670](K670.md) | A forwarded append leaves a region in joint consensus without a leader | fixed |
| [K700](K700.md) | A subscription's lag grows while the publisher writes only other tables | fixed |
| [K710](K710.md) | A node that exits on a damaged log or sstable names no remedy | fixed |
| [K1001](K1001.md) | An increment commits the value of a rolled-back large UPDATE | fixed |
| [K1002](K1002.md) | A lock or write by primary key uses a row that the rest of its statement cannot see | fixed |
| [K1003](K1003.md) | A commit is applied after the read that follows its 40003 | fixed |
| [K1004](K1004.md) | A fence hides a new voter from an old disk | fixed |
| [K1005](K1005.md) | An old meta disk repeats timestamps if the stores were cut off from meta | fixed |
| [K1006](K1006.md) | COMMIT reports an error for a migration that has committed | fixed |
| [K1007](K1007.md) | A statement on a dropped temporary table uses the permanent one | fixed |
| [K1008](K1008.md) | After its gateway's lease has lapsed, a transaction misses rows | fixed |
| [K1009](K1009.md) | A waiter skips a moved row whose old key is reused | fixed |
| [K1010](K1010.md) | FOR SHARE under a table lock leaves no trace, so it and a writer both commit | fixed |
| [K1011](K1011.md) | A new DEFAULT partition commits rows of a concurrent partition | fixed |
| [K1012](K1012.md) | Reads and rewrites of a partitioned table count only for the parent | fixed |
| [K1013](K1013.md) | Orphans under a valid foreign key | fixed |
| [K1014](K1014.md) | A restore across `node abandon` reports success with rows missing | fixed |
| [K1015](K1015.md) | An INSERT within WITH ignores the source snapshot, and its target gets the snapshot's types | fixed |
| [K1016](K1016.md) | A rerun leaves advisory locks and its snapshot behind | fixed |
| [K1017](K1017.md) | Sharers of an advisory lock keep their leases from being renewed | fixed |
| [K1018](K1018.md) | One transaction with many row locks makes a new leader lose those of others | fixed |
| [K1019](K1019.md) | A change or a write through the parent misses a partition's own index | fixed |
| [K1020](K1020.md) | A change of type alters stored literals, and validates no CHECK | fixed |
| [K1021](K1021.md) | A retention without a unit counts as seconds | fixed |
| [K1022](K1022.md) | An index may depend on the catalog | fixed |
| [K1023](K1023.md) | A default is not the one that the statement defines | fixed |
| [K1024](K1024.md) | COPY strips U+FEFF from a value, and loads nothing from a UTF-16 file | fixed |
| [K1025](K1025.md) | A staged insert reports a false duplicate after a lost row lock | fixed |
| [K1026](K1026.md) | A rewrite on the publisher leaves a copied table empty or partial | fixed |
| [K1027](K1027.md) | A gap in the publisher's log is not noticed | fixed |
| [K1028](K1028.md) | A table or partition that gets its rows outside the stream is missed | fixed |
| [K1029](K1029.md) | Changes of two rows that share a key for a moment are merged | fixed |
| [K1030](K1030.md) | An omitted value arrives as an empty string or NULL | fixed |
| [K1031](K1031.md) | The publisher's domains are not resolved | fixed |
| [K1032](K1032.md) | An option without single quotes is read as empty | fixed |
| [K1033](K1033.md) | A renamed or new publication skips the pending commits | fixed |
| [K1034](K1034.md) | A transaction that rewrites, attaches, truncates or detaches loses or doubles rows at the subscriber | fixed |
| [K1035](K1035.md) | A row filter's dates ignore DateStyle | fixed |
| [K1036](K1036.md) | The guide's cutover restarts a repositioned sequence at 1 | fixed |
| [K1037](K1037.md) | A client that resumes within a transaction skips its other rows | fixed |
| [K1038](K1038.md) | A foreign key's action or a rewrite runs another role's expression with the caller's privileges | fixed |
| [K1039](K1039.md) | A role without grants takes a gateway above its memory limit with definitions | fixed |
| [K1040](K1040.md) | A restore undoes revocations, and `pg_read_all_data` reads dropped tables | fixed |
| [K1042](K1042.md) | One large UPDATE beside dashboards stops the cluster | fixed |
| [K1043](K1043.md) | A backup or feed that is behind a hot row exhausts every replica | fixed |
| [K1044](K1044.md) | Commits of 16 to 512 KiB have no flow control | fixed |
| [K1045](K1045.md) | A returning store exceeds its memory limit while it catches up | fixed |
| [K1046](K1046.md) | A large DELETE on a nearly full disk ends the stores | fixed |
| [K1047](K1047.md) | The feed's tracker of unique keys is outside the pool | fixed |
| [K1048](K1048.md) | An upsert after a pipelined duplicate insert loops forever | fixed |
| [K1049](K1049.md) | Waits outside the deadlock search | fixed |
| [K1050](K1050.md) | A canceled pg_advisory_lock keeps the lock | fixed |
| [K1051](K1051.md) | A crashed gateway's staged rows block writers for over 5 s | fixed |
| [K1052](K1052.md) | The feed or its subscriber stops for good after ordinary administration | fixed |
| [K1053](K1053.md) | A subscription cannot go on | fixed |
| [K1054](K1054.md) | A decommission keeps choosing an unreachable leader | fixed |
| [K1055](K1055.md) | Dumps do not restore | fixed |
| [K1056](K1056.md) | A resumed continuous backup is "damaged", and its expiry fails on a 404 | fixed |
| [K1057](K1057.md) | The migration guide calls equal tables different, and fails for newer dumps | fixed |
| [K1058](K1058.md) | FOR SHARE with a change of the catalog always fails with 40001 | fixed |
| [K1059](K1059.md) | False deadlocks and waits of upserts on unique indexes | fixed |
| [K1060](K1060.md) | False 40001 or 23505 | fixed |
| [K1061](K1061.md) | Enum parameters fail with their described type, and in EXECUTE | fixed |
| [K1062](K1062.md) | DISCARD ALL fails in a read-only session, and EXPLAIN of LIKE is not UTF-8 | fixed |
| [K1063](K1063.md) | Monitoring names the wrong holder of an advisory or table lock | fixed |
| [K1064](K1064.md) | The console misses the slowest statement, and cuts off texts | fixed |
| [K1100](K1100.md) | Garbage collection revives a deleted row after a merge and a split | fixed |
| [K1101](K1101.md) | A commit that its check has refused reports 40003 | fixed |
| [K1102](K1102.md) | An import that ROLLBACK TO has undone refuses other sessions' inserts | fixed |
| [K1104](K1104.md) | A merge and a split during garbage collection roll back a committed large statement | fixed |
| [K1110](K1110.md) | A volatile subquery runs again for rechecked rows | fixed |
| [K1111](K1111.md) | Reloading a parent and its child in one transaction runs out of memory | fixed |
| [K1112](K1112.md) | A waiting statement changes only a part of the rows that one transaction has reloaded | fixed |
| [K1113](K1113.md) | A recheck draws another TABLESAMPLE | fixed |
| [K1114](K1114.md) | Three forms of a subquery with nextval run it more or less often than PostgreSQL | fixed |
| [K1115](K1115.md) | DISCARD TEMP fails in a read-only session | fixed |
| [K1120](K1120.md) | A change of type moves an explicit bound of a sequence | fixed |
| [K1121](K1121.md) | The owner of a parent changes another role's partition | fixed |
| [K1122](K1122.md) | A transaction releases its advisory locks before its online build | fixed |
| [K1123](K1123.md) | A migration removes the rows that another one has written since its read | fixed |
| [K1124](K1124.md) | A migration drops the new rows of a partition that was detached after its read | fixed |
| [K1125](K1125.md) | An online build deadlocks with a waiter for its advisory lock | fixed |
| [K1126](K1126.md) | The expiry of a partition fails the writers that have read it | fixed |
| [K1127](K1127.md) | A comment on a new index makes its build block writers | fixed |
| [K1128](K1128.md) | An expiry beside a default partition fails the writers that have read it | fixed |
| [K1130](K1130.md) | A second replacement of a table's file hides an omitted one | fixed |
| [K1131](K1131.md) | A newer pg_dump writes a subscription that does not restore | fixed |
| [K1132](K1132.md) | A subscription rounds updates to the former type of a column | fixed |
| [K1133](K1133.md) | `REFRESH PUBLICATION` discards the pending changes of a table that is no longer listed | fixed |
| [K1134](K1134.md) | With `copy_data = false`, a slot that is replaced before the first start is not noticed | fixed |
| [K1135](K1135.md) | A subscription to a standby reconnects at its keepalives | fixed |
| [K1136](K1136.md) | A subscription's lag returns to zero at each reconnection | fixed |
| [K1137](K1137.md) | Autovacuum stops a healthy subscription after `VACUUM FULL` | fixed |
| [K1138](K1138.md) | A backup during a subscription's copy has partial tables without a mark | fixed |
| [K1139](K1139.md) | `TRUNCATE` and `REFRESH PUBLICATION` leave the table empty unless the subscription has stopped | fixed |
| [K1140](K1140.md) | A key that is converted while its publication is missing doubles a subscriber's rows | fixed |
| [K1141](K1141.md) | The feed omits a filled column of a table without a key, and the subscriber then skips its deletes | fixed |
| [K1142](K1142.md) | A subscriber that fills a column of a table without a key itself keeps other values | fixed |
| [K1150](K1150.md) | A rerun leaves writes before a savepoint unchecked | fixed |
| [K1151](K1151.md) | A second rerun keeps rows that the first has sent | fixed |
| [K1152](K1152.md) | A rerun changes the value that currval has returned | fixed |
| [K1160](K1160.md) | An abandoned store that was lost during an import panics, and saves no row | fixed |
| [K1161](K1161.md) | After a repair, the continuous backup and the slots keep the rows of the replaced replica | fixed |
| [K1162](K1162.md) | Saved rows omit an acknowledged large transaction | fixed |
| [K1163](K1163.md) | After a lost widening, label or `DROP`, accepted rows are read as other values | fixed |
| [K1164](K1164.md) | `accept_data_loss` does not validate partition bounds | fixed |
| [K1165](K1165.md) | A partition cannot be accepted after a lost `ADD COLUMN` | fixed |
| [K1166](K1166.md) | The continuous backup stays on a gateway that has lost its location | fixed |
| [K1167](K1167.md) | A restore from the build of a foreign key's hidden index never gets that index | fixed |
| [K1168](K1168.md) | `expire` under another spelling of the location leaves `covered_from` | fixed |
| [K1170](K1170.md) | Moves fill the disk of their target | fixed |
| [K1171](K1171.md) | Commits stall for 200 to 450 ms now and then on one machine | fixed |
| [K1180](K1180.md) | Adding a check that calls nextval fails with an internal error | fixed |
| [K1181](K1181.md) | The query of an INSERT computes a time after a later set_config | fixed |
| [K1190](K1190.md) | `TRUNCATE` and `REFRESH PUBLICATION` leave a table empty that was never copied | fixed |
| [K1191](K1191.md) | A pending insert gets the later default of a new column | fixed |
| [K1192](K1192.md) | Harmless administration of the publisher stops a subscription | fixed |
| [K1193](K1193.md) | A subscription misses a renamed label of an enum | fixed |
| [K1200](K1200.md) | The nodes of a local cluster collect garbage together and saturate its cores | fixed |
| [K1210](K1210.md) | An upsert of many rows by a unique index takes quadratic time | fixed |
| [K1211](K1211.md) | A prefetch of large rows leaks row locks, and their deadlock is never detected | fixed |
| [K1212](K1212.md) | A join on an OR fails with 53200 instead of spilling | fixed |
| [K1230](K1230.md) | Slow gateways double the requests to all stores | fixed |
| [K1240](K1240.md) | The move of a large region from a saturated triple does not end | fixed for growing ends and filled regions |
| [K1241](K1241.md) | A saturated machine gives its leaders to a partner that they saturate | fixed |
| [K1242](K1242.md) | A forced move keeps its leader on a machine that has given up its triple | fixed |
| [K1243](K1243.md) | Balancing by count saturates a busy small machine | fixed |
| [K1250](K1250.md) | A slow load generator opens thousands of connections at its first stall | fixed |
| [K1260](K1260.md) | A split leaves keys without a route for over half a second | fixed |
| [K1261](K1261.md) | The first scan after a rebuild indexes the overlay while all others wait | fixed |
| [K1262](K1262.md) | A store panics when it ingests two files with versions of one row | fixed |
| [K1263](K1263.md) | A starting batch reads its tick while the queue replaces it | fixed |
| [K1267](K1267.md) | A query with little memory fails on segments, and not on the row store | fixed |
| [K1270](K1270.md) | The dictionaries of segments have no common limit | fixed |
| [K1271](K1271.md) | A step of the wall clock changes four timeouts | fixed |
| [K1272](K1272.md) | A store that its own rows have filled never frees its recycled logs | fixed |
| [K1273](K1273.md) | One store without any free space stops the writes of its regions | fixed |
| [K1274](K1274.md) | Deletions do not free a small disk whose compactions do not fit | fixed |
| [K1280](K1280.md) | A slow meta leader gets ever more copies of a call | fixed |
| [K1281](K1281.md) | Each store of a saturated triple gets the point reads of all three | fixed |
| [K1282](K1282.md) | The notices for an unreachable store are each repeated ten times a second | fixed |
| [K1283](K1283.md) | Failed calls open the window of a store | fixed |
| [K1284](K1284.md) | A fast leader with a slow quorum is sent an unbounded load, which is then rolled back | fixed |
| [K1285](K1285.md) | A transaction that writes to two overloaded stores can wait for credits without end | fixed |
| [K1286](K1286.md) | An outage uses up the retries of a commit that runs alone, or that waits for a lock | fixed |
| [K1290](K1290.md) | A copied catalog shows the tables that a subscription is still copying | fixed |
| [K1291](K1291.md) | A stopped gateway's last heartbeat follows its successor's join | fixed |
| [K1292](K1292.md) | A store without its gateways waits for an unreachable meta node | fixed |
| [K1293](K1293.md) | Late heartbeats depose a leader whose appends arrive | fixed |
| [K1300](K1300.md) | The end of a prefetch window lowers a lock that the transaction holds | fixed |
| [K1301](K1301.md) | A deadlock of rows lasts up to 0.5 s while a queue forms behind it | fixed |
| [K1302](K1302.md) | Three gaps of the new search for deadlocks | fixed |
| [K1303](K1303.md) | The victim of a deadlock of staged changes is rerun into the same cycle | fixed |
| [K1310](K1310.md) | The feed omits the values of a new key and of a volatile `USING` | fixed |
| [K1311](K1311.md) | A subscription misses two column names that the publisher exchanges | fixed |
| [K1312](K1312.md) | A repair of the catalog's region leaves rows that its definitions do not fit | fixed |
| [K1313](K1313.md) | A new enum label takes the rows of a lost one | fixed |
| [K1314](K1314.md) | A restored partition policy drops restored partitions | fixed |
| [K1315](K1315.md) | After an outage of meta with lagging clocks, a read can precede a commit that has got 40003 | fixed |
| [K1340](K1340.md) | A subscription confuses two columns that have had one name | fixed |
| [K1341](K1341.md) | A subscription keeps rows that the two sides have routed to different partitions | fixed |
| [K1342](K1342.md) | A subscription does not notice an unlogged partition | fixed |
| [K1343](K1343.md) | A subscription misses converted values | fixed |
| [K1344](K1344.md) | The feed's deletes have NULL for a renamed label | fixed |
| [K1345](K1345.md) | The feed identifies rows by a key that their commit has declared | fixed |
| [K1346](K1346.md) | The feed ends after a widening, a write and a conversion of the key | fixed |
| [K1347](K1347.md) | `TRUNCATE` and `REFRESH PUBLICATION` copy nothing if an insert comes between them | fixed |
| [K1348](K1348.md) | A subscription misses the truncation of a new partition | fixed |
| [K1349](K1349.md) | The feed's deletes lack the default of a new column | fixed |
| [K1350](K1350.md) | The feed sends a write under the former name of a root | fixed |
| [K1351](K1351.md) | A subscriber that repeats `DEFAULT now()` keeps its own value | fixed |
| [K1352](K1352.md) | The feed omits rows that the conversion of a key moves across a row filter | fixed |
| [K1353](K1353.md) | A migration stops the subscription of an archive | fixed |
| [K1355](K1355.md) | A pending change stops a subscription after a widening | fixed |
| [K1356](K1356.md) | A conversion misses a pending row that only the archive keeps | fixed |
| [K1360](K1360.md) | A migration commits after `node abandon` has lost its staged rows | fixed |
| [K1361](K1361.md) | A missing manifest makes `check` and `restore` succeed with an older state | fixed |
| [K1362](K1362.md) | One wrong clock makes `--keep` delete the backup's history, and ends slots and the backup | fixed |
| [K1363](K1363.md) | A continuous backup that is behind on catalog changes exhausts every gateway | fixed |
| [K1364](K1364.md) | A backup with large statistics cannot be restored | fixed |
| [K1365](K1365.md) | One node whose mount is lost, read-only or hangs ends the continuous backup | fixed |
| [K1366](K1366.md) | A role without grants takes a gateway above its limit with statistics | fixed |
| [K1367](K1367.md) | A role without grants stops a partition policy with temporary tables | fixed |
| [K1368](K1368.md) | A cluster on an old copy of its disks writes a second history into its continuous backup | fixed |
| [K1380](K1380.md) | A view with an array of a domain may not restore into PostgreSQL | fixed |
| [K1385](K1385.md) | COMMIT does not end after a large UPDATE of a parent and references to it | fixed |
| [K1386](K1386.md) | A commit repeats a slow check without a bound | fixed |
| [K1387](K1387.md) | A WITH that deletes a parent applies the action to the child that it inserts | fixed |
| [K1390](K1390.md) | A subscription streams past a rewrite that is pending here | fixed |
| [K1391](K1391.md) | `copy_data = false` lets a pending change in unconverted | fixed |
| [K1392](K1392.md) | An archive misses the rows of an unlogged period | fixed |
| [K1394](K1394.md) | A write between two widenings of a limit stops a subscription past `ENABLE` | fixed |
| [K1410](K1410.md) | A parameter that is cast to a domain is truncated | fixed |
| [K1411](K1411.md) | A dump of 0.5.2 with a view of an array of a domain does not load | fixed |
| [K1412](K1412.md) | CREATE VIEW fails if a keyword directly follows an unnamed subquery | fixed |
| [K1430](K1430.md) | A drop or rename ignores the regclass literals of stored SQL | fixed |
| [K1431](K1431.md) | Migrations of different schemas wait for each other and deadlock | fixed |
| [K1432](K1432.md) | A large DELETE after a dropped foreign key never commits | fixed |
| [K1433](K1433.md) | A staged statement at REPEATABLE READ is rerun without progress | fixed |
| [K1434](K1434.md) | A timeout at the start of a rerun leaves an unverified command tag | fixed |
| [K1435](K1435.md) | A migration that meets a staged change is rerun 100 times under its table lock | fixed |
| [K1450](K1450.md) | An import hangs while its region's leader has no free space | fixed |
| [K1451](K1451.md) | Every DELETE fails below a quarter of the reserve | fixed |
| [K1452](K1452.md) | A store's compactions take its last bytes, and stall it | fixed |
| [K1470](K1470.md) | An open transaction stays charged for the buffers of its last import | fixed |
| [K1471](K1471.md) | Equally slow disks cause elections without end | fixed |
| [K1472](K1472.md) | After a backward step of meta's clock, a change of leader stops writes for 2.3 s more | fixed |
| [K1473](K1473.md) | A node with a stalled disk makes the other two split their votes | fixed |
| [K1474](K1474.md) | A leader with a slow disk stays if one follower's syncs take 250 ms | fixed |
| [K1490](K1490.md) | A disputed region loses its only complete replica | fixed |
| [K1491](K1491.md) | A cluster and its copy write two histories into one continuous backup | fixed |
| [K1492](K1492.md) | `--keep 14` keeps a backup's history for 14 seconds | fixed |
| [K1493](K1493.md) | `LOCK TABLE NOWAIT` fails right after another session has released the table | fixed |
| [K1494](K1494.md) | The rerun of a migration at REPEATABLE READ misses committed rows | fixed |
| [K1500](K1500.md) | A dump has a `CHECK` whose `ALTER TABLE` fails, and does not load | fixed |
| [L1](L1.md) | A forward jump of all clocks drops partitions early | fixed |
| [L4](L4.md) | Old meta disks forget named snapshots | fixed |
| [L9](L9.md) | A store that is short of memory grants row locks without recording them | fixed |
| [L11](L11.md) | The feed omits a rewrite and later changes in a publication without deletes or inserts | fixed |
| [L12](L12.md) | A table that is being copied gives inconsistent answers | fixed |
| [L13](L13.md) | The plan decides some side effects | fixed |
| [L18](L18.md) | One idle holder of a table lock blocks all changes of the catalog | fixed |
| [L25](L25.md) | A deadlock with a table lock or a session-level advisory lock lasts until a timeout | fixed |
| [L33](L33.md) | ON CONFLICT fails with 40001 beside the build of a unique index | fixed |
| [L41](L41.md) | After a lost lock, a write by key returns a value of the overwritten row | fixed |
