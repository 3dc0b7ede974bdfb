# A refused or lost release executed on a retry

**Found by** two models, which tested the gateway and clients' histories. The journal had both cases as known limits.

**How it showed.** Three replicas showed a release as `refused` during a link outage and lost their disks (`replicated_refusal_forgotten`). A single gateway showed one as
`lost` with both controllers down, and lost its disk together with the device (`uncopied_refusal_forgotten`). Each retry executed.

**Cause.** Two exceptions showed a final state that one of the three memories lacked: replicas waited for nobody, and a single gateway for no controller if it heard none.

**Fix.** Both exceptions are gone. `refused` and `lost` need the device's mark and a controller's [confirmed copy](103-record-missed-by-both-controllers.md). Until then
the state is `unknown`, and the reason says what is known: that the command was never sent, or that its device has closed it and which state will follow. With both
controllers down the latter is shown at once, so the loss is still reported by ID. The simulator no longer spares such refusals when it destroys the replicas' disks.

**Tests.** `refusal_is_shown_once_the_mark_names_it` and `rejection_is_final_only_once_a_controller_has_confirmed_its_own_record`.

**Cost.** With replicas a refusal takes a ground round trip and the device's fsync, and is `unknown` while the aircraft or that actuator can't be reached. With both
controllers down, every rejected command is `unknown` until one returns. Those rows stay open meanwhile, which a start must read.
