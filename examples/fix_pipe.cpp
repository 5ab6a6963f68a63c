// Connects QuickFIX to a Kestrel venue, and passes messages between that and its standard streams.
// See docs/traders/fix.md.
//
//   g++ -std=c++14 -w -DHAVE_SSL=1 examples/fix_pipe.cpp -o fix_pipe -lquickfix -lssl -lcrypto
//   ./fix_pipe fix/quickfix.cfg
//
// Each line of input is a message for the session that trades, such as 35=q|11=stop|530=7.
// Each line of output is a TargetCompID, and then a message that has come, `logon` or `logout`.

#include <openssl/evp.h>
#include <quickfix/Application.h>
#include <quickfix/MessageStore.h>
#include <quickfix/SSLSocketInitiator.h>
#include <quickfix/Session.h>

#include <algorithm>
#include <fstream>
#include <iostream>
#include <map>
#include <mutex>

const int CANCEL_ON_DISCONNECT = 20001;
const int LEASE_MILLIS = 20002;
const int RESUME_CURSOR = 20003;

// The Ed25519 signature of a text, in hex, by the key in a key file.
std::string sign(const std::string& key_file, const std::string& text) {
  std::ifstream file(key_file);
  std::string line;
  while (std::getline(file, line) && line.rfind("secret", 0) != 0) {}
  long length = 0;
  auto* secret = OPENSSL_hexstr2buf(line.substr(line.find('"') + 1, 64).c_str(), &length);
  auto* key = EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, secret, length);
  auto* context = EVP_MD_CTX_new();
  unsigned char signature[64];
  size_t size = sizeof signature;
  const auto* bytes = reinterpret_cast<const unsigned char*>(text.data());
  bool is_signed = key && EVP_DigestSignInit(context, nullptr, nullptr, nullptr, key) &&
                   EVP_DigestSign(context, signature, &size, bytes, text.size());
  EVP_MD_CTX_free(context);
  EVP_PKEY_free(key);
  OPENSSL_clear_free(secret, length);
  if (!is_signed) throw std::runtime_error("cannot sign with " + key_file);
  std::string hex;
  for (unsigned char byte : signature) hex += {"0123456789abcdef"[byte / 16], "0123456789abcdef"[byte % 16]};
  return hex;
}

class Pipe : public FIX::NullApplication {
 public:
  explicit Pipe(const FIX::SessionSettings& settings) : settings_(settings) {}

  void toAdmin(FIX::Message& message, const FIX::SessionID& id) override {
    const auto& header = message.getHeader();
    if (header.getField(FIX::FIELD::MsgType) != "A") return;
    const auto& settings = settings_.get(id);
    const auto username = settings.getString("Username");
    const auto text = "kestrel fix logon|" + header.getField(FIX::FIELD::SenderCompID) + "|" +
                      header.getField(FIX::FIELD::TargetCompID) + "|" + username + "|" +
                      header.getField(FIX::FIELD::SendingTime);
    message.setField(FIX::FIELD::Username, username);
    message.setField(FIX::FIELD::Password, sign(settings.getString("KeyFile"), text));
    if (settings.has("CancelOnDisconnect"))
      message.setField(CANCEL_ON_DISCONNECT, settings.getString("CancelOnDisconnect"));
    if (settings.has("LeaseMillis")) message.setField(LEASE_MILLIS, settings.getString("LeaseMillis"));
    std::lock_guard<std::mutex> lock(mutex_);
    if (cursors_.count(id)) message.setField(RESUME_CURSOR, cursors_[id]);
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID& id) noexcept override { take(message, id); }
  void fromApp(const FIX::Message& message, const FIX::SessionID& id) noexcept override { take(message, id); }
  void onLogon(const FIX::SessionID& id) override { print(id, "logon"); }
  void onLogout(const FIX::SessionID& id) override { print(id, "logout"); }

 private:
  // A real firm stores the cursor together with what it has made of the message.
  void take(const FIX::Message& message, const FIX::SessionID& id) {
    print(id, message.toString());
    std::lock_guard<std::mutex> lock(mutex_);
    if (message.isSetField(RESUME_CURSOR)) cursors_[id] = message.getField(RESUME_CURSOR);
  }

  void print(const FIX::SessionID& id, std::string text) {
    std::replace(text.begin(), text.end(), '\001', '|');
    std::lock_guard<std::mutex> lock(mutex_);
    std::cout << id.getTargetCompID().getString() << ' ' << text << std::endl;
  }

  const FIX::SessionSettings& settings_;
  std::map<FIX::SessionID, std::string> cursors_;
  std::mutex mutex_;
};

// Before 1.16, QuickFIX has no NonStopSession. It logs out at EndTime, which would cancel every order. These two
// stand in for that setting: a day without a gap, and a store that is never of an earlier day.
FIX::SessionSettings without_an_end(const FIX::SessionSettings& written) {
  FIX::SessionSettings settings;
  settings.set(written.get());
  for (const auto& id : written.getSessions()) {
    auto session = written.get(id);
    session.setString("NonStopSession", "N");
    session.setString("StartTime", "00:00:00.000001");
    session.setString("EndTime", "00:00:00");
    settings.set(id, session);
  }
  return settings;
}

struct AgelessStores : FIX::MemoryStoreFactory {
  struct Store : FIX::MemoryStore {
    FIX::UtcTimeStamp getCreationTime() const noexcept override { return FIX::UtcTimeStamp(); }
  };
  FIX::MessageStore* create(const FIX::SessionID&) override { return new Store; }
};

int main(int count, char** arguments) try {
  if (count != 2) throw std::runtime_error("usage: fix_pipe SETTINGS");
  const auto settings = without_an_end(FIX::SessionSettings(arguments[1]));
  FIX::DataDictionary dictionary(settings.get().getString("DataDictionary"));
  FIX::SessionID orders("FIX.4.4", settings.get().getString("SenderCompID"), "KESTREL");
  Pipe pipe(settings);
  AgelessStores store;
  FIX::SSLSocketInitiator initiator(pipe, store, settings);
  initiator.start();
  for (std::string line; std::getline(std::cin, line);) {
    line = "8=FIX.4.4|9=0|" + line + "|10=000|";
    std::replace(line.begin(), line.end(), '|', '\001');
    try {
      FIX::Message message(line, dictionary, false);
      FIX::Session::sendToTarget(message, orders);
    } catch (const FIX::Exception& error) {
      std::cerr << error.what() << std::endl;
    }
  }
  initiator.stop();
} catch (const std::exception& error) {
  std::cerr << error.what() << std::endl;
  return 1;
}
