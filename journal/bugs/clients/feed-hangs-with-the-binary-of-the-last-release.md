# `Job.feed` hung with a binary of another release

**Found by** a tester (a model) who was asked to break the refusal of bytes that cannot be compared, which had caused it. No release has it.

**How it showed.** With this package and the binary of 665b144, or the reverse, `Job.feed` never returned.

**Cause.** A hidden option printed three numbers in place of two, and the thread that read them died.

**Fix.** The option has a new name, so the command refuses it and `feed` raises.

**Test.** The tester's script, which needs a build of 665b144 and so is not in CI.
