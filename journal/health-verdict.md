# One health verdict

The status page decided "Healthy" in JavaScript from node states and the blocking region. `status` had no verdict. Failed
feeds, a lagging store, and regions whose stores were all down reached neither. The latency histogram counted every reply,
so fast refusals in an outage showed as 36,000 commits a second at a low latency.

| Decision | Rejected alternative |
| --- | --- |
| `ClusterOverview::list_problems` decides for the command, gRPC and the page | Fixing the page alone leaves three definitions. |
| The member's status carries a summary of the feeds | Listing feeds needs a leader, and a role that covers every key. |
| Only successes enter the histogram, and failures have a counter | An `outcome` label would keep existing queries wrong. |
| `leaderless` is a figure, and `without_majority` a problem | Reports are a second old, so splits and transfers would make the verdict flicker. |
| The page withdraws a verdict after 2.5 s, and lets its request run | A short request timeout would never show a cluster without a placement service, whose answer takes seconds. |
| Cells are hatched while any region may lack a leader | Locating those regions would visit every region. |
| Reports carry a store's highest conflict count, and `status` asks the top 10 stores for their keys | Keys in every report cost up to 40 KB a second for each store and member. Asking every store makes `status` dial all of them. |
