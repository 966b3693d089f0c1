# Checks that changed when seats came to share workers

| check | change | why |
| --- | --- | --- |
| `planted::output_from_a_replaced_life` | The planted rule takes only a replaced life's output, and no longer its other news. Its sign "never stops" became "a checkpoint is ahead" | A replaced life has no post, so its answers have nobody to go to. Its output still makes the next life's fail to follow, and the first checkpoint then shows that |
| the checker's `halt`, when a shard is stopped | Not for a life that the log has replaced | Its worker may have other seats. The run would have counted as broken from then on, which turns checks off |
| "the store holds the job up in silence" | A new life forgets the ignored request, as a fault does. The next one is noted again | The request may be that of the life that ends, and its successor may reach the store |
