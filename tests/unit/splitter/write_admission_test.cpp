#include "splitter/write_path/write_admission.h"

#include <gtest/gtest.h>

namespace tidemark::splitter {
namespace {

class WriteAdmissionTest : public testing::Test {
 protected:
  WriteAdmissionTest() {
    record.set_mode(pb::MODE_ASYNC);
    stored_record = record;
  }

  const WriteAdmission& update_admission() {
    admission.update_restrictions(record, stored_record, process);
    return admission;
  }

  pb::GroupRecord record;
  pb::GroupRecord stored_record;
  WriteAdmission::ProcessState process;
  WriteAdmission admission;
};

TEST_F(WriteAdmissionTest, FenceAppliesBeforeItIsStoredAndUntilItsRemovalIsStored) {
  record.set_is_fenced(true);
  EXPECT_NE(update_admission().find_write_refusal(1), nullptr);
  EXPECT_EQ(admission.find_client_refusal(1), nullptr);

  stored_record = record;
  record.set_is_fenced(false);
  EXPECT_NE(update_admission().find_write_refusal(1), nullptr);

  stored_record = record;
  EXPECT_EQ(update_admission().find_write_refusal(1), nullptr);
}

TEST_F(WriteAdmissionTest, TakeoverAdmitsWritesOnlyAfterItIsStored) {
  record.set_is_fenced(true);
  record.set_is_quiesced(true);
  stored_record = record;
  record.set_takeover_id(7);
  EXPECT_NE(update_admission().find_write_refusal(1), nullptr);
  EXPECT_TRUE(admission.delays_writes());

  stored_record = record;
  EXPECT_EQ(update_admission().find_write_refusal(1), nullptr);
  EXPECT_FALSE(admission.delays_writes());

  process.duplicate_refusal = Error{ErrorCode::kPermissionDenied, "duplicate host name"};
  EXPECT_NE(update_admission().find_write_refusal(1), nullptr);
}

TEST_F(WriteAdmissionTest, PartialRestoresRefuseTheVolumesOfBothRecords) {
  stored_record.set_restore_id(7);
  stored_record.add_restored_volume_ids(1);
  record.set_restore_id(8);
  record.add_restored_volume_ids(2);
  EXPECT_NE(update_admission().find_client_refusal(1), nullptr);
  EXPECT_NE(admission.find_client_refusal(2), nullptr);
  EXPECT_EQ(admission.find_client_refusal(3), nullptr);

  process.has_standby_stream = true;
  EXPECT_NE(update_admission().find_client_refusal(3), nullptr);
}

TEST_F(WriteAdmissionTest, DetachedOrSynchronousHostDelaysWritesUntilItsAttachment) {
  EXPECT_FALSE(update_admission().delays_writes());

  stored_record.set_is_detached(true);
  EXPECT_TRUE(update_admission().delays_writes());

  stored_record.set_is_detached(false);
  stored_record.set_mode(pb::MODE_SYNC);
  EXPECT_TRUE(update_admission().delays_writes());

  process.is_attached = true;
  EXPECT_FALSE(update_admission().delays_writes());
}

}  // namespace
}  // namespace tidemark::splitter
