# Bug 1701: The doctor passed failing reads and stopped workers, and hung on a stalled disk

**Fixed.** The second test of the operator's tools saw all three, and each repeated.

| fault | cause | fix |
|---|---|---|
| Reads fail. | It only wrote. | It drops its file from the cache and reads it back. |
| Workers are stopped. | After 3 s of silence it tried its own workers instead. | It waits 40 s, in which a validator replaces workers that hang. It fails if the trial then has not ended, or has failed. |
| The disk stalls. | Its write never returned. | It measures on a thread, and fails after 15 s. |

**The test** is the case `doctor_under_faults`. **The cost** is those waits. It still does not look for bad sectors, which the store does by itself.
