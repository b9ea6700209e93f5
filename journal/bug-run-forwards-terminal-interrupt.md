# `run` delivered one Ctrl-C twice

**Found by** repeated runs of the tests on loaded cores: `TestCommandReadsTerminalAndGetsOneInterrupt` failed once.

**Symptom.** The command got two SIGINTs for one Ctrl-C right after its start.

**Cause.** In an orphaned process group, as under `ssh -t`, the supervisor leaves the group only after the command has started. A terminal signal in between reached it too, and it forwarded that.

**Fix.** The supervisor of a job that started in the foreground forwards no SIGINT or SIGQUIT of its own, like the frontend.
It also catches signals from its start: in its first 20 ms the same Ctrl-C would have ended it, and got the command killed.

**Cost.** SIGINT or SIGQUIT to the supervisor alone does not reach such a command, also after `bg`. A short `run` starts the threads for signals.

**Tests.** That test now sends the supervisor's SIGINT itself, and failed without the fix.
