# A long `point writes` froze appliances

Found by an independent model tester: `point_writes_freezes_appliances`.

**How it showed.** `--limit 200000` stopped the event loop of each appliance that forwarded it, and with them synchronous production.

**Cause.** `parse_json_object` limited the depth with a parser callback, and nlohmann's callback parser scans the parent array after every
object, which is quadratic. A million writes would also have exceeded the 48 MiB limit of a message.

**Fix.** The depth is checked after a plain parse. The API server fetches the listing in pages of 10,000 and joins their text. Pages overlap by one
write, so a trim between two ends the listing, as it does within one, instead of leaving a hole.

**Tests.** `write_listing_test.cpp` bounds the pages. `test_write_listing.py` lists 200,000 writes in about 10 s. It also passes on 0.4.0, after about
three minutes, because no test asserts on speed.

**Cost.** One more round trip per 10,000 writes.
