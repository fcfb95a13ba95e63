# `apply`

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where it runs | In the command line, as a planner over the existing operations | One operation: it would span groups, both sites and hours of copying, and repeat every guard. |
| An omitted setting | Returns to its default, after a question | Stays: one file would give different results on different sites. Resets silently: a forgotten line would end synchronous mode. |
| An omitted group | Is deleted, after a question. A file without groups is refused. | Only with a flag: the groups would not match the file. |
| Comparing values | Both sides go through `parse_settings` and `format_settings` | The fields of `group status`: they show `thinned_size = "auto"` as a number, and durations as floating point. |
| The order | Additions first; a removal only when an addition waits for it, or at the end | Removals first: a group cannot lose its last volume, and a failed addition would follow a loss. |
| Standby volumes | Derived from the definitions | The `group` of `host list`: the source site learns of a removal later, so a second `apply` would refuse a free volume. |

Two groups that exchange their only volumes are refused, because one would have to be deleted and created again.
