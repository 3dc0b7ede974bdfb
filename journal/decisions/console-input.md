# What the console accepts from the operator

## Problem

With `<input type="number">`, typing `22,5`, `27O`, `3.5km` and `250 kt` executed 225°, 27°, 3.5 m and 250 m/s, and a German
browser sent `3,500` as 3.5 m. The browser drops keys that it doesn't expect, so the page never saw the mistake. The tests
had missed it because they set the field's value and did not press keys.

## Options

| Option | Result |
|---|---|
| Validate the number field | The dropped characters are already gone. |
| Parse by the browser's language | The language of a shared workstation says nothing about the operator's habits, and a wrong guess is a factor of 1000. |
| Convert units | `250 kt` works, but `250` meant as knots is still wrong, and now looks supported. |
| A text field with one grammar | Chosen: digits, and at most two decimals after a point. The command line has the same grammar. |

Refusing commas is not enough: `3.500` is a valid decimal and a German 3500. No setpoint needs a third decimal, so it is
refused. No grammar catches `350` for `3500`, so a change above 1000 m, 45° or 25 m/s is confirmed. These limits are a
judgement, not a measurement; confirming every setpoint would teach operators to confirm without reading.

## Double clicks

At 1280×800 the confirmation's button lay over Release cargo, so the second click of a double click opened a new dialog.

| Option | Result |
|---|---|
| Move the button | Fixes one window size. |
| Ignore a click whose `detail` is 2 | Built first. It passed in Chromium and failed in Firefox 153, which reported 1 for both clicks when their elements differed. |
| Ignore a click within 500 ms and 12 px of the previous one, if its element differs | Chosen. It also covers a dialog that opens under the pointer, and the next alert's Acknowledge. |

A repeated Enter is the same fault, because a closing dialog returns the focus to its opener. The focus now goes to the
outcome. A slower repetition gets a dialog that names the earlier execution.

## Exact rules and limits

- A value is digits with at most two decimals after a point, in the field's unit, whatever the browser's language. `22,5`, `3.500`, `250 kt` and values outside the law's range get a message, and nothing is sent.
- The forms follow the aircraft's declaration: a list for an enum, a field for each member of a struct or each argument, and a JSON file for a table. Those numbers can have any decimals, unless they are an altitude or an airspeed. A field of a setting shows the aircraft's value until you edit it, so it keeps another operator's change.
- **A non-repeatable command.** names the ID and the action's latest execution with the same arguments, and needs the aircraft's number typed, again if another operator sends it meanwhile; says so if a starting gateway may lack an execution
