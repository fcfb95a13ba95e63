# Figures of an earlier build of 0.6.0

These are from before the last bug fixes. [Performance](../docs/performance.md#every-mode) has the method and the current figures, from `e3604e0f`.

| | Target | 0.6.0 | 0.5.0 | The baseline, `994778c` |
|---|---|---|---|---|
| Asynchronous, depth 1: thousand writes/s | | 54, 54, 52 | 45, 50, 52 | 18, 20, 20 |
| Depth 32 | | 303, 293, 281 | 239, 270, 273 | 179, 199, 194 |
| The measured round trip of a 2 ms link, ms | | 2.54, 2.50, 2.53 | 2.58, 2.49, 2.52 | 2.41, 2.33, 2.40 |
| Synchronous, depth 1: p50, ms | That plus 1: **missed** | 3.52, 3.56, 3.69 | 20, 20, 20 | 4.23, 4.14, 4.14 |
| Its p99 | That plus 3 | 5.08, 5.21, 5.54 | 23, 22, 22 | 25, 23, 22 |
| Depth 32: thousand writes/s | 70: **missed** | 40, 41, 40 | 12, 12, 12 | 39, 40, 40 |
| Failed over, depth 1: p50, ms | 0.6: **missed** | 0.64, 0.67, 0.73 | 20, 20, 20 | 1.17, 1.07, 1.22 |
| Depth 32: thousand writes/s | 200: **missed** | 102, 97, 97 | 13, 13, 13 | 75, 84, 77 |
| The same with `tidemark-load` | | 130, 124, 118 | 13, 13, 13 | 86, 96, 89 |
| fio through another appliance than the primary | | 72, 69, 67 | 13, 13, 13 | 39, 61, 59 |
| Depth 32: thousand reads/s | | 182, 198, 184 | 151, 187, 174 | 142, 148, 149 |
| Test image, depth 32: thousand writes/s | 90% of failed over | 110, 103, 101 | 12, 13, 12 | 32, 31, 33 |
| Thousand reads/s, after those writes | | 148, 147, 139 | 153, 187, 186 | 166, 163, 172 |
| At 100,000 writes/s: CPU | | 134, 131, 121 | 161, 151, 154 | 155, 144, 146 |
| Host p99, ms | | 1.1, 1.1, 1.0 | 1.0, 1.0, 0.9 | 4.9, 1.9, 2.8 |
| Lag p99, ms | | 146, 182, 78 | 158, 153, 148 | 60, 55, 55 |
