# Bug 575: an effect whose requests were lost stays `unknown` after a restart with proof (open)

**Found by** a model that attacked the fix of [bug 395](395-physics-restart-after-probe-loses-effect.md). It also saw the bug on the earlier build.

**How it shows.** External physics gets no request with a release. The airframe's host stops with SIGTERM, or its device process is killed, before the link returns. The physics then fails the effect, and the command stays `unknown`.

**Cause.** The checkpoint drops `unsent_step` once the request is sent, so the next boot sends no probe. Only a probe's reply can deny an earlier boot's effect.

**Failed attempt.** `unsent_step` stayed until the effect's confirmation. That field also means that the effect's frame is not yet known, so an executed release lost its `executed_frame`, and `p3_effect_has_its_real_frame_or_none…` failed, with four other tests.
By the code, a start without proof would also take back the levels of an effect that was sent. The change was undone.

**What is left to try.** A separate field for the first step of a sent effect, which changes the checkpoint's format. There was no time for that.

**Expected failure.** `lost_effect_request_stays_unknown`, also with `--kill`.
