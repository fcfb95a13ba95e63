# A waiting failover took another one's point for its own success

Found by a seed sweep (`unserved_failover` 43006738 near `de2d630`).

## Symptom

`failover` waited for volumes that were not served. A concurrent `failover --at` began the next generation, and the first command
succeeded although still nothing was served.

## Cause

It waited for any point above its generation's base term, and the next generation begins with such a point.

## Fix

The command fails if the generation has changed during its wait.

## Test

`unserved_failover` now has a second command that is still waiting at that moment.

## Cost

A failover that another restore follows before it has returned reports that instead of success.
