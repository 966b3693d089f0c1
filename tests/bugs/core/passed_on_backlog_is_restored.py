"""As in `shared_backlog_is_restored`, but each branch is behind a stage that passes its blocks on. So only the worker can tell that
they are shared."""

from _saved_backlogs import *

outlasts_a_kill(passed_on(standing(1100, 3, branches=5)))
