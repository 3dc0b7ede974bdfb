# Bug 114: the documents contradicted each other in 11 places

**Found by** a model that listed the promises.

| Subject | Now |
|---|---|
| "No output changes" against a liar's choice in a repair | The README says that every output is the majority's, and lists [bug 109](../../README.md#known-issues). |
| One effect "whatever disks were lost" | The record's page says what the checker judges, and MAVLink's page links to the assumption. |
| A final `refused` that three replicas could lose | The product keeps the stronger statement (bug 30). The promise check still has its excuse (bug 110). |
| When a gap ends | The gateway's page says that a blank or stale device needs both controllers. |
| Frame numbers that are never reused | The fault model names the mechanism, and the README lists bug 107. |
| A dead actuator's delay | Only the gateway's page gives the figure. The protocol's 2 s and five round trips are another timeout, that of `unknown`. |
| Commands on a full disk | Each page says which disk it means. |
| Five machines, three lanes and three replicas | The README says that a fleet file gives them. |
| The conditions of the timing clauses | The fault model links to the checker's further ones. |
| Restarts of the discrete devices in the simulator | They are simulated; the airframe's checkpoints are not. |
| CPU time for an aircraft-frame | One figure, on the page about performance. |

No test reads the prose.
