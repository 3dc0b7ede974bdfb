# A controller confirmed a rejection before it was on its disk

**Found by** a model that read the fixes of the commands.

**How it showed.** With controllers' syncs of 0.5 s, a release was `refused`. The aircraft then lost power, and the gateway and the devices their disks. The retry executed, although both controllers' disks were intact. This was shown
in virtual time. On real processes the window was the second for which a controller defers its sync.

**Cause.** The controller sent `RecordsHeld` in the wake-up that queued the write.

**Fix.** It asks for a sync, and confirms when that has ended. One sync is outstanding at a time, and covers all rejections that came before it.

**Test.** `p2_refusal_is_final_only_once_a_controller_s_disk_has_it`. `p2_refused_id_is_not_signed_after_a_power_loss…` expected the refusal to be forgotten behind a gap, and now expects it to be kept.

**Cost.** One fsync before `refused` or `lost`. While neither controller can write, such a command stays `unknown`, with a reason that says that it is closed.
