# A copy of the bucket took output, if it was listed beside a known address

- **Found by:** An independent tester (a model).
- **How it showed:** With `AWS_ENDPOINT_URL=ORIGINAL,COPY`, half of the saved output was on the copy alone.
- **Cause:** One known or proved address vouched for the whole list.
- **Fix:** Each new address needs its own proof. One that leads to a copy is refused, and one that gives no proof is not used.
- **Test:** `tests/bugs/operator/copy_listed_beside_the_original_takes_saved_output.py`.
- **Cost:** A process that starts while a new address is down does without it until it is restarted. The first writer's list is still taken on trust, since nothing is known then.
