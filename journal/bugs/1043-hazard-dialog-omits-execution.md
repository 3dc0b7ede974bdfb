# The hazard dialog omitted an execution behind 50 refusals

An independent test released the cargo, had 50 further releases refused, and opened the dialog. It gave no warning.

**Cause.** It read one page of the action's commands.

**Fix.** If that page has no execution and is not the last, each refresh also reads one page of the executions, until it has the latest. Meanwhile the dialog says that it is still searching.

**Cost.** One more search for each such refresh.

**Test.** `test_confirmation_names_an_execution_behind_a_page_of_refusals`.
