"""A group whose watermarks are paced like those of a large site."""

import datetime
import time

from harness import Cluster


def test_paced_group_offers_the_present_time_and_every_write(cluster: Cluster) -> None:
    cluster.set_watermark_rate(2)
    cluster.create_bookmark()
    cluster.run_load(count=300, rate=200)
    time.sleep(4)  # The longest idle interval applies from 3 s after the last write.
    cluster.check_point(datetime.datetime.now(datetime.UTC).isoformat(), all_acknowledged=True)
    for point in cluster.sample_points(3):
        cluster.check_point(point)
