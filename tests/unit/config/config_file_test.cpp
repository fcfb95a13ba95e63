#include "config/config_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <filesystem>
#include <fstream>

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kTlsTable = "[tls]\nauthority = 'ca.crt'\ncertificate = 'node.crt'\nkey = '/keys/node.key'\n";

const std::string kSplitterText = R"(name = "db1"
data_directory = "data"
nbd_address = "unix:nbd.sock"
appliances = ["source0:7400", "[::1]:7400"]
buffer_size = "64MiB"
grant_timeout = "50ms"
[[volume]]
name = "wal"
path = "wal.raw"
[[volume]]
name = "table"
path = "table.raw"
write_through = true
)" + kTlsTable;

const std::string kApplianceText = R"(name = "recovery0"
site = "recovery"
data_directory = "data"
listen_address = "10.0.0.1:7400"
api_address = "0.0.0.0:7443"
nbd_address = "10.0.0.1:10809"
etcd_endpoints = ["https://etcd0:2379/", "etcd1:2379"]
remote_appliances = "source0:7400"
wan_connections = 8
)" + kTlsTable;

class ConfigFileTest : public testing::Test {
 protected:
  ConfigFileTest() { std::filesystem::create_directories(directory); }
  ~ConfigFileTest() override {
    std::error_code ignored_error;
    std::filesystem::remove_all(directory, ignored_error);
  }

  std::string write_file(const std::string& text) const {
    std::ofstream(path, std::ios::binary) << text;
    return path;
  }

  // Returns the error after `old_text` is replaced, without the file's path.
  template <typename Config>
  std::string get_error(Result<Config> (*load)(const std::string&), const std::string& text, const char* old_text,
                        const char* new_text) const {
    const Result<Config> config = load(write_file(boost::replace_first_copy(text, old_text, new_text)));
    if (!has_error_code(config, ErrorCode::kInvalidArgument)) return "no kInvalidArgument error";
    EXPECT_THAT(config.error().message, testing::StartsWith(path + ':'));
    return config.error().message.substr(path.size() + 1);
  }

  const std::string directory = testing::TempDir() + "config_file_test." + std::to_string(getpid());
  const std::string path = directory + "/node.toml";
};

struct InvalidEdit {
  const char* old_text;
  const char* new_text;
  const char* expected_prefix;
};

TEST_F(ConfigFileTest, ResolvesPathsAndFillsInDefaults) {
  const SplitterConfig config = load_splitter_config(write_file(kSplitterText)).value();
  EXPECT_EQ(config.data_directory, directory + "/data");
  EXPECT_EQ(config.nbd_address, "unix:" + directory + "/nbd.sock");
  EXPECT_EQ(config.tls.key_path, "/keys/node.key");
  EXPECT_EQ(config.buffer_bytes, 64 * kMebibyte);
  EXPECT_EQ(config.grant_timeout, 50ms);
  ASSERT_EQ(config.volumes.size(), 2);
  EXPECT_EQ(config.volumes[0].state_path, directory + "/wal.raw.tidemark");
  EXPECT_FALSE(config.volumes[0].is_write_through);
  EXPECT_TRUE(config.volumes[1].is_write_through);
}

TEST_F(ConfigFileTest, DerivesApplianceAddresses) {
  const ApplianceConfig config = load_appliance_config(write_file(kApplianceText)).value();
  EXPECT_EQ(config.site, Site::kRecovery);
  EXPECT_EQ(config.wan_address, "10.0.0.1:7400");
  EXPECT_THAT(config.etcd_endpoints, ElementsAre("etcd0:2379", "etcd1:2379"));
  EXPECT_THAT(config.remote_appliances, ElementsAre("source0:7400"));
  EXPECT_EQ(config.wan_connection_count, 8);
}

TEST_F(ConfigFileTest, AcceptsByteOrderMarkAndCrlf) {
  const std::string expected = format_splitter_config(load_splitter_config(write_file(kSplitterText)).value());
  write_file("\xEF\xBB\xBF" + boost::replace_all_copy(kSplitterText, "\n", "\r\n"));
  EXPECT_EQ(format_splitter_config(load_splitter_config(path).value()), expected);
}

TEST_F(ConfigFileTest, DefaultGrantTimeoutIsNotWritten) {
  EXPECT_THAT(format_splitter_config(SplitterConfig()), testing::Not(HasSubstr("grant_timeout")));
}

TEST_F(ConfigFileTest, AcceptsUnitSpellings) {
  for (const char* size : {"67108864", "67_108_864", "'64 mib'", "'0.0625GiB'", "'65536 KiB'"}) {
    write_file(boost::replace_first_copy(kSplitterText, "\"64MiB\"", size));
    EXPECT_EQ(load_splitter_config(path).value().buffer_bytes, 64 * kMebibyte) << size;
  }
}

TEST_F(ConfigFileTest, SplitterErrorsNameLineAndKey) {
  for (const InvalidEdit& edit : std::vector<InvalidEdit>{
           {"data_directory", "data_dir", "2: data_dir: unknown key"},
           {"write_through", "write_thru", "13: volume.write_thru: unknown key"},
           {"name = \"db1\"", "", "1: name: this required key is missing"},
           {"path = \"wal.raw\"", "", "7: volume.path: this required key is missing"},
           {"db1", "../db1", "1: name: invalid host name"},
           {"\"wal\"", "'<b>'", "8: volume.name: invalid volume name"},
           {"\"table\"", "'wal'", "11: volume.name: another volume"},
           {"table.raw", "./wal.raw", "12: volume.path: "},
           {"table.raw", "wal.raw.tidemark", "12: volume.path: "},
           {"\"data\"", "'~/data'", "2: data_directory: \"~\" is not expanded"},
           {"source0:7400", "source0", "4: appliances: "},
           {"64MiB", "64 parsecs", "5: buffer_size: "},
           {"\"64MiB\"", "-1", "5: buffer_size: "},
           {"64MiB", "1KiB", "5: buffer_size: \"1KiB\" is not from"},
           {"\"64MiB\"", "64MiB", "5: buffer_size: not valid"},
           {"\"50ms\"", "50", "6: grant_timeout: "},
           {"write_through = true", "sector_size = 1024", "13: volume.sector_size: expected 512 or 4096"},
           {"true", "'yes'", "13: volume.write_through: expected true or false"},
       }) {
    EXPECT_THAT(get_error(load_splitter_config, kSplitterText, edit.old_text, edit.new_text),
                testing::StartsWith(edit.expected_prefix));
  }
}

TEST_F(ConfigFileTest, ApplianceErrorsNameLineAndKey) {
  for (const InvalidEdit& edit : std::vector<InvalidEdit>{
           {"\"recovery\"", "'target'", "2: site: expected \"recovery\" or \"source\""},
           {"10.0.0.1:7400", "0.0.0.0:7400", "1: address: other nodes cannot connect"},
           {"10.0.0.1:10809", "0.0.0.0:10809", "6: nbd_address: "},
           {"nbd_address", "#", "1: nbd_address: this required key is missing"},
           {"https://", "http://", "7: etcd_endpoints: expected"},
           {"\"source0:7400\"", "[]", "8: remote_appliances: expected at least one"},
           {"= 8", "= 0", "9: wan_connections: expected an integer from 1"},
       }) {
    EXPECT_THAT(get_error(load_appliance_config, kApplianceText, edit.old_text, edit.new_text),
                testing::StartsWith(edit.expected_prefix));
  }
}

TEST_F(ConfigFileTest, RefusesUnreadableAndOversizedFiles) {
  EXPECT_EQ(load_client_config(path).error().code, ErrorCode::kNotFound);
  EXPECT_THAT(load_client_config(directory).error().message, HasSubstr("directory"));
  EXPECT_THAT(load_client_config(write_file(std::string(5 * kMebibyte, '#'))).error().message, HasSubstr("limited to"));
  EXPECT_THAT(load_client_config(write_file(kTlsTable)).error().message, HasSubstr("recovery_endpoints"));
}

TEST_F(ConfigFileTest, WrittenTextLoadsUnchanged) {
  SplitterConfig splitter = load_splitter_config(write_file(kSplitterText)).value();
  splitter.data_directory = "/srv/\"quoted\" \\ été\n";
  splitter.buffer_bytes = 5'000'001;
  splitter.grant_timeout = 1500us;
  splitter.compression_stage = CompressionStage::kRelay;
  const SplitterConfig loaded = load_splitter_config(write_file(format_splitter_config(splitter))).value();
  EXPECT_EQ(loaded.data_directory, splitter.data_directory);
  EXPECT_EQ(loaded.buffer_bytes, splitter.buffer_bytes);
  EXPECT_EQ(loaded.grant_timeout, splitter.grant_timeout);
  EXPECT_EQ(loaded.compression_stage, splitter.compression_stage);

  const std::string appliance = format_appliance_config(load_appliance_config(write_file(kApplianceText)).value());
  EXPECT_EQ(format_appliance_config(load_appliance_config(write_file(appliance)).value()), appliance);
  const ClientConfig client{.recovery_endpoints = {"recovery0:7443"}, .tls = splitter.tls};
  EXPECT_EQ(load_client_config(write_file(format_client_config(client))).value().recovery_endpoints,
            client.recovery_endpoints);
}

}  // namespace
}  // namespace tidemark
