# The operator role

A backup job or a weekly drill needed an admin certificate, which can also delete a group.

The API server decides from the operation's name and its group arguments. A change is refused unless `api/permissions.cpp` lists it, so a new operation is safe
without any edit. A flag in the table of operations was rejected: the allowed set should be readable in one line.

Five operations that only create things could still destroy:

| Way | Limit |
|---|---|
| Closing another's image, or writing to it or to a failed-over volume over NBD | Images record the operator's name. |
| At 1,000 bookmarks, a new one deletes the oldest whose point has left the journal, which the archive may still offer | Operators have 500, and replace only their own. |
| Using up the 64 holds, the 64 images or the 256 pending bookmarks | Operators together get 8, 16 and 64. |
| Holds and images keep old blocks for good | 7 days and 24 hours. A longer hold is refused, because the caller relies on it. A longer image lifetime is shortened, because `plan test` asks for the sum of its timeouts. |
| Filling a disk with an image's writes, so that the oldest image is revoked | Operators' images are revoked first. |
| A bookmark hides one with its name in the other direction. Only the client checked that. | The coordinator checks it for operators. If that site does not answer in 2 s it accepts the name, or else a link cut would stop their bookmarks. |

Operators cannot delete even their own bookmarks, since an admin may rely on one. They can keep a point by opening a new image of it before the last expires. That costs
no more than their 16 images, which a full disk revokes.
