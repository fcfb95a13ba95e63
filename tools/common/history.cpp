#include "common/history.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>
#include <sstream>

namespace tools {
namespace {

constexpr std::array<char, 8> kMagic = {'T', 'M', 'H', 'I', 'S', 'T', '0', '2'};
constexpr size_t kPageBytes = 4096;
constexpr size_t kMaximumFileBytes = (size_t{1} << 32) * sizeof(WriteRecord) + (size_t{1} << 30);

// Allocating ahead turns a full file system into an error instead of SIGBUS.
void allocate_range(const FileDescriptor& file, uint64_t offset, uint64_t length) {
  check_system_call(fallocate(file.get(), 0, offset, length), "cannot extend the history file");
}

size_t get_history_size(const FileDescriptor& file, const std::string& path) {
  const size_t size = check_system_call(lseek(file.get(), 0, SEEK_END), "cannot seek in " + path);
  if (size < sizeof(HistoryHeader)) throw_error("path={} is not a history file: size={}", path, size);
  return size;
}

}  // namespace

FileMapping::FileMapping(const FileDescriptor& file, size_t length, int protection) {
  void* address = mmap(nullptr, length, protection, MAP_SHARED, file.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot map the history file");
  bytes_ = {static_cast<char*>(address), length};
}

FileMapping::~FileMapping() { munmap(bytes_.data(), bytes_.size()); }

HistoryWriter::HistoryWriter(const std::string& path, uint64_t run_id, ContentShape shape, bool has_volatile_cache,
                             const std::vector<std::string>& volume_names)
    : file_(check_system_call(open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC, 0644), "cannot create " + path)),
      mapping_(file_, kMaximumFileBytes, PROT_READ | PROT_WRITE) {
  std::string names;
  for (const auto& name : volume_names) names += name + '\n';
  const size_t records_offset = ((sizeof(HistoryHeader) + names.size()) / kPageBytes + 1) * kPageBytes;
  allocate_range(file_, 0, records_offset);
  char* base = mapping_.get_bytes().data();
  names.copy(base + sizeof(HistoryHeader), names.size());
  header_ = new (base) HistoryHeader{.magic = kMagic,
                                     .run_id = run_id,
                                     .realtime_offset_ns = read_clock_ns(CLOCK_REALTIME) - read_clock_ns(),
                                     .records_offset = records_offset,
                                     .content_shape = shape,
                                     .volume_count = static_cast<uint32_t>(volume_names.size()),
                                     .has_volatile_cache = has_volatile_cache ? 1U : 0U};
  records_ = reinterpret_cast<WriteRecord*>(base + records_offset);
}

void HistoryWriter::allocate_chunk(uint32_t first_id) {
  allocate_range(file_, header_->records_offset + first_id * sizeof(WriteRecord),
                 kChunkRecordCount * sizeof(WriteRecord));
}

HistoryReader::HistoryReader(const std::string& path)
    : path_(path),
      file_(check_system_call(open(path.c_str(), O_RDONLY), "cannot open " + path)),
      mapping_(file_, get_history_size(file_, path), PROT_READ),
      header_(reinterpret_cast<const HistoryHeader*>(mapping_.get_bytes().data())) {
  const std::span<const char> bytes = mapping_.get_bytes();
  const size_t records_offset = header_->records_offset;
  if (header_->magic != kMagic || records_offset < sizeof(HistoryHeader) || records_offset > bytes.size()) {
    throw_error("path={} is not a history file of this version", path);
  }
  std::istringstream names(std::string(bytes.data() + sizeof(HistoryHeader), bytes.data() + records_offset));
  volume_names_.resize(header_->volume_count);
  for (auto& name : volume_names_) std::getline(names, name);
  records_ = {reinterpret_cast<const WriteRecord*>(bytes.data() + records_offset),
              (bytes.size() - records_offset) / sizeof(WriteRecord)};
}

}  // namespace tools
