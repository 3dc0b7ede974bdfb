# Open: four fleet changes of b92710e have no equivalent

An independent test ran each procedure of b92710e's "Changing the fleet" on both builds. Since `move-data` is gone, these fail. The data stays intact, and no fix was attempted.

| Change | Result |
|---|---|
| A single gateway moves to another machine. | `keygen` refuses it. |
| Three replicas become one. | `keygen` refuses it. |
| A host with an airframe is replaced under another name. | `apply` refuses it. |
| `airframe_hosts` is added. | `apply` succeeds, and no existing airframe moves. |

`test_gateway_can_move_to_one_other_machine` is the expected failure of the first two.
