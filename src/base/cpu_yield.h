// Lets a background thread give way to the threads that wait for its CPU.
#pragma once

namespace tidemark {

// Call it between the steps of long computations. The kernel can wake a client on a CPU that is compressing or
// encrypting, and let it wait for a whole time slice; see journal/host-path-cpu.md. On a contended CPU, a thread loses
// at most a tenth of its time this way. It has no effect on a thread without SCHED_BATCH.
void yield_cpu_if_due();

}  // namespace tidemark
