# Leads about the operator's tools that showed no bug

| Lead | What was run | Result |
|---|---|---|
| `backup` exits with 2 under load | 746 backups of three replicas under commands, during 48 kills, stops, and restarts on stale or emptied disks | 705 succeeded. The other 41 found no journal, while the test had removed or was swapping that replica's directory. The load script picks such a replica too. |
| A start on a read-only file system | a channel's and airframe's, a controller's and a replica's machine, with and without a changed fleet file | Each host starts and warns. While the airframe's disk is read-only the aircraft flies, and commands get 503, as under 829db40. |
| `full_disk_blocks_election` fails in its set-up | the script on 829db40 and f09077b | A leader without a majority could not check tokens, so it appended nothing for the script's request ([bug 410](../bugs/410-anonymous-submission-waits-for-majority.md)). By default the script has it append an outcome. It shows its bug on 7151f6f in 3 of 3 runs. |
