#include "control/store/etcd_messages.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

// etcd 3.4 repeats `message` as `error`; etcd 3.6 does not.
TEST(EtcdMessagesTest, KeepsTheErrorTextOfEveryVersion) {
  for (const char* reply : {R"({"error":"etcdserver: no leader","message":"etcdserver: no leader","code":14})",
                            R"({"code":14,"message":"etcdserver: no leader"})"}) {
    EXPECT_THAT(decode_error_reply(503, reply).message, testing::EndsWith("etcdserver: no leader"));
  }
}

TEST(EtcdMessagesTest, OversizedRequestIsRefusedForGoodUnlikeOneOverTheQuota) {
  const char* oversized =
      R"reply({"code":8,"message":"grpc: received message larger than max (3145750 vs. 2097152)"})reply";
  EXPECT_EQ(decode_error_reply(429, oversized).code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(decode_error_reply(429, R"({"code":8,"message":"etcdserver: mvcc: database space exceeded"})").code,
            ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace tidemark
