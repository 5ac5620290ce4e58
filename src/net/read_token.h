#pragma once

#include <string>

namespace dsgd {

// Returns the token that allows only status routes. It is a one-way function of `token`, so every
// node knows it without a setting, and it changes when the credentials are replaced.
std::string DeriveReadToken(const std::string& token);

}  // namespace dsgd
