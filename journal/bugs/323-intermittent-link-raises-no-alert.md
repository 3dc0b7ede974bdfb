# A silent actuator behind an intermittent ground link gets no alert

**Found by** a model that tested the clients and the alerts.

**How it showed.** The ground link dropped every packet for 0.6 s in each 1.4 s. A paused fuel actuator made the status `critical`, but no alert was latched.

**Cause.** After an outage, a process may be silent only because its next heartbeat is still to come. So the alerts and the gateway's own observations waited for 1.5 s of uninterrupted contact, which
such a link never gives.

**Fix.** Contact is also stable if each silent process has stayed silent for a total of 3 s of contact. The totals restart when the aircraft is unreachable or the gateway has been paused.

**Test.** `silence_on_an_intermittent_link_gets_its_alert_and_events_and_a_dropout_gets_none`, and the script `intermittent_link_raises_no_alert`.

**Cost.** None on a steady link. On an intermittent one, the alert follows the `critical` status by 3 s of contact, and a shorter silence is taken for an effect of the dropouts.
