# The feed of effective events, and the sinks

## The problem

A copy in PostgreSQL that followed `watch` still listed 4,950 reversed loads, because each consumer had to implement the custody rules.
The DCSA feed had that logic, but only for its own events. It moved to `contract/custody` (`ListChangedRecords`), and both feeds use it.

## Decisions

- **A view, not a method.** A change is an `Entry`, so paging, failover, cursors and page sharing work unchanged in every client.
- **Rows as of each entry, not present rows.** Present rows could come from the index, but a webhook would then never see a hold that was released
  meanwhile. The cost is a projection for each entry. A cache of recent summaries keeps a custody with many movements linear. One with many
  corrections is still quadratic, up to the limit of 100,000 entries.
- **Cursors inside an entry**, such as `shared:42/1`, because an annulment can delete more events than a page holds.
- **Owners are those of the present.** The registrant at an entry would need a walk through all holder changes.
- **The sinks poll `ListEntries`.** A page is a transaction or a post, and its cursor advances although a filter selects nothing.
- **One pipelined upsert for each row**, after dropping those that the same page replaces. It was fast enough, so `COPY` was not tried.
- **A lost position copies the stream again.** Undoing only the lost entries would need every replaced row.

## A wrong guess

Reserving a prefix changes owners without a custody entry. The first PostgreSQL sink compared configurations and listed the containers again, which left
every other consumer wrong. The feed now emits those rows at the governance entry. A participant's earlier row is in no entry, so under rule version 4
the enacting output names the changed prefixes.

## Figures

Nine companies of one node took 44,000 writes a second for 40 s on 100,000 containers, beside PostgreSQL 15 with its default settings, on 11 busy cores. In that
single run, the largest company's sink copied 4,200 shared and 10,400 private entries a second, and lagged by 0.1 to 0.2 s. It caught up at about 16,000
shared entries a second. After a `SIGKILL` in the middle, its containers and its count of records equalled the API's.
